package bench

import "context"

func (r *run) startStoreLog() (finish func(context.Context), err error) {
	return func(context.Context) {}, nil
}
