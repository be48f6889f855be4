package recorder

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

const (
	// descriptionSuffix ends the name of a file with an eventdb.Upload. The last one by name is current.
	descriptionSuffix = ".description"
	storageTimeout    = 30 * time.Second
	retryInterval     = time.Second
	// directUploadTimeout is how long a segment is only in memory before it goes to the spool.
	directUploadTimeout = time.Second
	// finalLeaseDuration makes the last lease end after every lease that a concurrent finisher has seen.
	finalLeaseDuration = time.Second
)

// upload moves the objects of one session from the spool to the storage, in order.
type upload struct {
	*spool
	directoryName string
	description   atomic.Pointer[eventdb.Upload]
	// endCapture follows the last call of addSegment, and ends captureContext.
	captureContext context.Context
	endCapture     context.CancelFunc
	// changes wakes runUntilComplete.
	changes chan struct{}
	// spooledCount is the number of segments that addSegment has left to runUntilComplete.
	spooledCount atomic.Int64

	// hasStoredDescription belongs to addSegment, and the other fields to runUntilComplete.
	hasStoredDescription  bool
	isAdoptable           bool
	registeredDescription *eventdb.Upload
	registeredLease       eventdb.UploadLease
}

func isSegment(object storage.Object) bool {
	return strings.HasSuffix(object.Name, recording.SegmentSuffix)
}

// addSegment returns once the segment is durable in the storage or on the recorder's disk. It fails after any
// failure of that disk, because the next outage of the storage would lose media.
func (u *upload) addSegment(ctx context.Context, segment capturedSegment) error {
	// The finisher reads them from there if the database has missed or lost the registration.
	segment.header.ParticipantIDs = segment.participantIDs[len(u.description.Load().ParticipantIDs):]
	content, encodedHeader, err := recording.EncodeSegment(segment.header)
	if err != nil {
		return err
	}
	err = u.storeDescription(ctx, segment.participantIDs)
	if name := segment.header.GetName(); !u.uploadDirectly(ctx, name, content) && err == nil {
		err = u.spoolSegment(ctx, name, content)
	}
	if err == nil {
		err = u.appendSummary(segment.header.Session, encodedHeader)
	}
	if err != nil {
		u.hasWriteFailed.Store(true)
	}
	return err
}

// uploadDirectly reports whether the storage has the segment. That saves the spool's write, read and deletion.
func (u *upload) uploadDirectly(ctx context.Context, name string, content []byte) bool {
	if u.spooledCount.Load() > 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, directUploadTimeout)
	defer cancel()
	results := make(chan error, 1)
	// A write to a storage.Directory ignores ctx.
	go func() { results <- u.destination.CreateObject(ctx, u.description.Load().RecordingID, name, content) }()
	select {
	case err := <-results:
		return err == nil
	case <-ctx.Done():
		return false
	}
}

func (u *upload) spoolSegment(ctx context.Context, name string, content []byte) error {
	if err := u.directory.CreateObject(ctx, u.directoryName, name, content); err != nil {
		return err
	}
	u.spooledCount.Add(1)
	u.backlogBytes.Add(float64(len(content)))
	u.signalChange()
	return nil
}

func (u *upload) appendSummary(session uint64, encodedHeader []byte) error {
	summaryPath := filepath.Join(string(u.directory), u.directoryName, recording.GetSummaryName(session))
	summary, err := os.OpenFile(summaryPath, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = summary.Write(encodedHeader)
	return errors.Join(err, summary.Close())
}

func (u *upload) storeDescription(ctx context.Context, participantIDs []string) error {
	description := *u.description.Load()
	if u.hasStoredDescription && len(participantIDs) == len(description.ParticipantIDs) {
		return nil
	}
	description.ParticipantIDs = participantIDs
	u.description.Store(&description)
	u.signalChange()
	content, _ := json.Marshal(description) // It has only strings and integers.
	err := u.directory.CreateObject(ctx, u.directoryName, fmt.Sprintf("%06d%s", len(participantIDs), descriptionSuffix), content)
	u.hasStoredDescription = err == nil
	return err
}

func (u *upload) signalChange() {
	select {
	case u.changes <- struct{}{}:
	default:
	}
}

func (u *upload) runUntilComplete(ctx context.Context) {
	for {
		isCapturing, phaseContext := u.captureContext.Err() == nil, ctx
		// The end of ctx also ends captureContext, so ctx is checked second.
		if ctx.Err() != nil {
			return
		}
		if isCapturing {
			// A request to an unresponsive storage must not keep the recording's state at RecordingCapturing.
			phaseContext = u.captureContext
		}
		// An outage of the database must not keep segments from the storage.
		var registration errgroup.Group
		registration.Go(func() error {
			return u.registerLease(ctx, eventdb.UploadLease{ProcessID: u.processID, Duration: leaseDuration, IsCapturing: isCapturing})
		})
		err := u.moveObjects(phaseContext, isCapturing)
		if err == nil && !isCapturing {
			u.incompleteUploads.Delete(u)
		}
		if err == nil {
			err = u.makeAdoptable(phaseContext)
		}
		if err = errors.Join(err, registration.Wait()); err == nil && !isCapturing {
			if err = u.registerLease(ctx, eventdb.UploadLease{Duration: finalLeaseDuration}); err == nil {
				u.logFailure(u.directory.DeleteObjects(ctx, u.directoryName))
				return
			}
		}
		if err != nil && phaseContext.Err() == nil {
			u.logFailure(err)
			clock.Sleep(ctx, retryInterval)
			continue
		}
		select {
		case <-u.changes:
		case <-phaseContext.Done():
		}
	}
}

func (u *upload) registerLease(ctx context.Context, lease eventdb.UploadLease) error {
	description := u.description.Load()
	if description == u.registeredDescription && lease == u.registeredLease {
		return nil
	}
	if err := u.registrar.registerUpload(ctx, eventdb.Registration{Upload: description, Lease: lease}); err != nil {
		return err
	}
	u.registeredDescription, u.registeredLease = description, lease
	return nil
}

// makeAdoptable lets the finisher list the recording even if a restore of the store and the database precedes its end.
func (u *upload) makeAdoptable(ctx context.Context) error {
	if u.isAdoptable {
		return nil
	}
	ownerIDs, err := u.readOwnerIDs(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storageTimeout)
	defer cancel()
	session := u.description.Load()
	err = recording.WriteDescription(ctx, u.destination, session.RecordingID,
		&recording.Description{MeetingID: session.MeetingID, LessonID: session.LessonID, StartUnixMs: session.StartUnixMs, OwnerIDs: ownerIDs})
	u.isAdoptable = err == nil
	return err
}

func (u *upload) moveObjects(ctx context.Context, isCapturing bool) error {
	objects, err := u.directory.ListObjects(ctx, u.directoryName)
	for _, object := range objects {
		if err == nil && (isSegment(object) || !isCapturing && object.Name == recording.GetSummaryName(u.description.Load().Session)) {
			err = u.moveObject(ctx, object)
		}
	}
	return err
}

func (u *upload) moveObject(ctx context.Context, object storage.Object) error {
	if err := u.moveSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer u.moveSlots.Release(1)
	ctx, cancel := context.WithTimeout(ctx, storageTimeout)
	defer cancel()
	content, err := u.directory.ReadObject(ctx, u.directoryName, object.Name)
	if err == nil {
		err = u.destination.CreateObject(ctx, u.description.Load().RecordingID, object.Name, content)
	}
	if err == nil {
		err = u.directory.DeleteObject(u.directoryName, object.Name)
	}
	if err == nil && isSegment(object) {
		u.backlogBytes.Sub(float64(object.ByteCount))
		u.spooledCount.Add(-1)
	}
	return err
}
