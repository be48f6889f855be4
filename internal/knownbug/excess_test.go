package knownbug

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

type errorRecorder struct {
	testing.TB
	message string
}

func (r *errorRecorder) Errorf(format string, arguments ...any) {
	r.message = fmt.Sprintf(format, arguments...)
}

func TestOnlyABoundedExcessPasses(t *testing.T) {
	for value, expectedPattern := range map[int]string{5: "remove its mark", 6: "^$", 9: "^$", 10: "got worse"} {
		recorder := &errorRecorder{TB: t}
		ExpectExcess(recorder, "example", value, 5, 9)
		require.Regexp(t, expectedPattern, recorder.message, "value %d", value)
	}
}
