package history

import (
	"math"
	"math/bits"
	"time"
)

// subBucketBits gives 64 buckets per power of two, so a percentile is at most 1.6% too high.
const subBucketBits = 6

// Histogram counts durations in logarithmic buckets of microseconds. The zero value is empty.
type Histogram struct {
	counts []uint64
}

// Add counts one duration. A negative one counts as 0.
func (h *Histogram) Add(duration time.Duration) {
	microseconds := uint64(max(0, duration.Microseconds()))
	shift := max(0, bits.Len64(microseconds)-subBucketBits-1)
	h.addToBucket(shift<<subBucketBits+int(microseconds>>shift), 1)
}

func (h *Histogram) addToBucket(bucket int, count uint64) {
	if bucket >= len(h.counts) {
		h.counts = append(h.counts, make([]uint64, bucket+1-len(h.counts))...)
	}
	h.counts[bucket] += count
}

// Merge adds the counts of other.
func (h *Histogram) Merge(other *Histogram) {
	for bucket, count := range other.counts {
		h.addToBucket(bucket, count)
	}
}

// Reset empties the histogram and keeps its memory.
func (h *Histogram) Reset() { h.counts = h.counts[:0] }

// GetCount returns the number of durations added.
func (h *Histogram) GetCount() uint64 {
	var total uint64
	for _, count := range h.counts {
		total += count
	}
	return total
}

// GetPercentile returns the upper bound of the bucket that holds the nearest-rank percentile,
// or 0 if the histogram is empty.
func (h *Histogram) GetPercentile(percentile float64) time.Duration {
	rank := max(1, uint64(math.Ceil(percentile*float64(h.GetCount())/100)))
	for bucket, count := range h.counts {
		if count >= rank {
			shift := max(0, bucket>>subBucketBits-1)
			return time.Duration((bucket-shift<<subBucketBits+1)<<shift-1) * time.Microsecond
		}
		rank -= count
	}
	return 0
}
