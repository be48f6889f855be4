package dtls

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func requireContainedPanic(t *testing.T, config Config) {
	panicCount, result := 0, make(chan error)
	NewStartFunc(func(any) { panicCount++ })(config, time.Minute, func(_ Result, err error) { result <- err })
	require.ErrorIs(t, <-result, errPanic)
	require.Equal(t, 1, panicCount)
}

func TestPanicFailsOnlyItsHandshake(t *testing.T) {
	requireContainedPanic(t, Config{Certificate: nil})
}

// pion calls SendDatagram on one of the two goroutines that it starts, and recovers from no panic on them.
func TestPanicOnLibraryGoroutineFailsOnlyItsHandshake(t *testing.T) {
	knownbug.ExpectFailure(t, "dtls-library-panic", "panic: injected defect", func(t *testing.T) {
		certificate, err := GenerateCertificate()
		require.NoError(t, err)
		requireContainedPanic(t, Config{Certificate: certificate, SendDatagram: func([]byte) { panic("injected defect") }})
	})
}
