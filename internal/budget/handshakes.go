package budget

import (
	"fmt"
	"time"
)

// handshakeCPUTime is that of a whole join on a loaded reference core.
const handshakeCPUTime = 2 * time.Millisecond

// Joins may take handshakeShare of the CPU, and wait for it for maxHandshakeWait. Later ones would be admitted without a picture.
const handshakeShare, maxHandshakeWait = 0.5, time.Second

// AdmitHandshake is Admit for a member that needs a handshake at now.
func (b *Budget) AdmitHandshake(now time.Duration, kind Kind, cost Cost) error {
	wait := max(b.handshakeEndTime-now, 0)
	if wait > maxHandshakeWait && kind.isJoin() {
		return fmt.Errorf("its handshake would wait for %d ms", wait.Milliseconds())
	}
	err := b.Admit(kind, cost)
	if err == nil {
		b.handshakeEndTime = now + wait + time.Duration(float64(handshakeCPUTime)/handshakeShare/b.computeReferenceCores(b.base))
	}
	return err
}
