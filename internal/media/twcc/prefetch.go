package twcc

import "github.com/galewood-learning/galemeet/internal/prefetch"

// ListCounters adds the fields that every method reads first to list.
func (r *Recorder) ListCounters(list *prefetch.List) { prefetch.AddValue(list, &r.end) }
