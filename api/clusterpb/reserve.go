package clusterpb

import (
	"cmp"
)

// IsNewerThan reports whether a leader has decided on x after other. Both may be nil.
func (x *Reserve) IsNewerThan(other *Reserve) bool {
	return cmp.Or(cmp.Compare(x.GetLeaderEpoch(), other.GetLeaderEpoch()), cmp.Compare(x.GetSequenceNumber(), other.GetSequenceNumber())) > 0
}
