package eventstore

import "context"

// SwapWorkerLease stores value as the lease of the background work if isReplaceable accepts the
// stored value, which is empty until the first call that succeeds.
func (s *Store) SwapWorkerLease(ctx context.Context, value string, isReplaceable func(storedValue string) bool) (isSwapped bool, err error) {
	err = s.runTransaction(ctx, func(t *transaction) error {
		if isSwapped = isReplaceable(t.Get(workerLeaseKey)); isSwapped {
			t.Put(workerLeaseKey, value)
		}
		return nil
	}, workerLeaseKey)
	return isSwapped && err == nil, err
}
