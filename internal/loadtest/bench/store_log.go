package bench

import (
	"context"

	"github.com/galewood-learning/galemeet/internal/config"
)

func (r *run) startStoreLog(*config.Cluster, string) (finish func(context.Context), err error) {
	return func(context.Context) {}, nil
}
