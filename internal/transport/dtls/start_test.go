package dtls

import (
	"crypto"
	"io"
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

// pion calls both on the goroutines that it starts.
func TestPanicInCallbackFailsOnlyItsHandshake(t *testing.T) {
	certificate, err := GenerateCertificate()
	require.NoError(t, err)
	requireContainedPanic(t, Config{Certificate: certificate, SendDatagram: func([]byte) { panic("injected defect") }})
	requireContainedPanic(t, Config{Certificate: certificate, SendDatagram: func([]byte) {}, OnIdle: func() { panic("injected defect") }})
}

// panickingSigner stands for a defect in pion's state machine, which calls it.
type panickingSigner struct{ crypto.Signer }

func (panickingSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	panic("injected defect")
}

func TestPanicOnLibraryGoroutineFailsOnlyItsHandshake(t *testing.T) {
	knownbug.ExpectFailure(t, "dtls-library-panic", "panic: injected defect", func(t *testing.T) {
		certificate, err := GenerateCertificate()
		require.NoError(t, err)
		certificate.keyPair.PrivateKey = panickingSigner{certificate.keyPair.PrivateKey.(crypto.Signer)}
		result := make(chan error)
		config := Config{Role: RoleServer, Certificate: certificate, SendDatagram: func([]byte) {}}
		server := NewStartFunc(func(any) {})(config, time.Minute, func(_ Result, err error) { result <- err })
		defer Start(Config{Certificate: certificate, SendDatagram: server.DeliverDatagram}, time.Minute, func(Result, error) {}).Cancel()
		require.ErrorIs(t, <-result, errPanic)
	})
}
