package recorder

import (
	"context"
	"sync"

	"github.com/galewood-learning/galemeet/internal/events/eventdb"
)

// maxRegistrationCount bounds a transaction.
const maxRegistrationCount = 256

// registrar writes concurrent registrations in one transaction at a time, so that none spends its timeout waiting for a connection.
type registrar struct {
	tables *eventdb.Tables
	// writerLock has an element during a write.
	writerLock chan struct{}

	mutex  sync.Mutex
	queued []queuedRegistration
}

type queuedRegistration struct {
	eventdb.Registration
	result chan error
}

// registerUpload may write the registrations of other callers, so all must pass the same ctx.
func (r *registrar) registerUpload(ctx context.Context, registration eventdb.Registration) error {
	result := make(chan error, 1)
	r.mutex.Lock()
	r.queued = append(r.queued, queuedRegistration{registration, result})
	r.mutex.Unlock()
	for len(result) == 0 {
		select {
		case err := <-result:
			return err
		case r.writerLock <- struct{}{}:
			r.writeBatch(ctx)
			<-r.writerLock
		}
	}
	return <-result
}

func (r *registrar) writeBatch(ctx context.Context) {
	r.mutex.Lock()
	batch := r.queued[:min(len(r.queued), maxRegistrationCount)]
	r.queued = r.queued[len(batch):]
	r.mutex.Unlock()
	if len(batch) == 0 {
		return
	}
	registrations := make([]eventdb.Registration, len(batch))
	for index, queued := range batch {
		registrations[index] = queued.Registration
	}
	ctx, cancel := context.WithTimeout(ctx, r.tables.GetCallTimeout())
	defer cancel()
	err := r.tables.RegisterUploads(ctx, registrations)
	for _, queued := range batch {
		queued.result <- err
	}
}

// renewUploads takes writerLock, because it would lock the rows of a batch in another order.
func (r *registrar) renewUploads(ctx context.Context, processID string) error {
	r.writerLock <- struct{}{}
	defer func() { <-r.writerLock }()
	ctx, cancel := context.WithTimeout(ctx, r.tables.GetCallTimeout())
	defer cancel()
	return r.tables.RenewUploads(ctx, processID, leaseDuration)
}
