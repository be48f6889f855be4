package store

import (
	"context"
	"errors"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/clock"
)

// A defragmenting member applies nothing, but it votes and can be elected. So only one
// member defragments at a time, and it transfers a leadership that it wins meanwhile.

// defragmentationLockTimeout is the time after which the holder of defragmentationKey counts as crashed.
const defragmentationLockTimeout = 10 * time.Minute

// observedLock is a revision of defragmentationKey, and the time at which this member first found it.
type observedLock struct {
	revision  int64
	firstTime time.Time
}

// defragmentExclusively does nothing while another member holds defragmentationKey.
func (m *Member) defragmentExclusively(ctx context.Context) error {
	isHolder := clientv3.Compare(clientv3.Value(defragmentationKey), "=", m.etcd.Server.Cfg.Name)
	if isAcquired, err := m.acquireDefragmentationLock(ctx); !isAcquired {
		return err
	}
	// A defragmentation cannot be canceled, so the leadership transfers and the release must outlast ctx.
	ctx = context.WithoutCancel(ctx)
	err := m.defragmentAsFollower(ctx)
	ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
	defer cancel()
	return errors.Join(err, m.client.Retry(ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		_, err := etcd.Txn(ctx).If(isHolder).Then(clientv3.OpDelete(defragmentationKey)).Commit()
		return err
	}))
}

func (m *Member) acquireDefragmentationLock(ctx context.Context) (isAcquired bool, err error) {
	last := m.foreignLock.Load()
	putAtRevision := func(revision int64, alternatives ...clientv3.Op) clientv3.Op {
		guards := []clientv3.Cmp{clientv3.Compare(clientv3.ModRevision(defragmentationKey), "=", revision)}
		return clientv3.OpTxn(guards, []clientv3.Op{clientv3.OpPut(defragmentationKey, m.etcd.Server.Cfg.Name)}, alternatives)
	}
	put := putAtRevision(0)
	if last != nil && time.Since(last.firstTime) > defragmentationLockTimeout {
		// etcd accepts two puts of one key only in exclusive branches.
		put = putAtRevision(last.revision, put)
	}
	ctx, cancel := context.WithTimeout(ctx, maintenanceTimeout)
	defer cancel()
	err = m.client.Retry(ctx, func(ctx context.Context, etcd *clientv3.Client) error {
		response, err := etcd.Txn(ctx).Then(put, clientv3.OpGet(defragmentationKey)).Commit()
		if err != nil {
			return err
		}
		lock := response.Responses[1].GetResponseRange().Kvs[0]
		if isAcquired = string(lock.Value) == m.etcd.Server.Cfg.Name; !isAcquired && (last == nil || last.revision != lock.ModRevision) {
			m.foreignLock.Store(&observedLock{lock.ModRevision, time.Now()})
		}
		return nil
	})
	return isAcquired, err
}

func (m *Member) defragmentAsFollower(ctx context.Context) error {
	var transfers sync.WaitGroup
	defer transfers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	transfers.Go(func() {
		for clock.Sleep(ctx, leadershipPollInterval) {
			_ = m.TransferLeadership(ctx) // The next iteration repeats a failed transfer.
		}
	})
	previousBytes, _ := m.GetSize()
	if err := m.etcd.Server.Defragment(); err != nil {
		return err
	}
	m.logger.Info("store defragmented", "bytes_before", previousBytes, "bytes_after", m.etcd.Server.Backend().Size())
	return nil
}
