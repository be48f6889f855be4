package forwarding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestOnlyServerRefusalsPostponeMoveWithoutLimit(t *testing.T) {
	for refusalCode, isKept := range map[signaling.ErrorCode]bool{"": false, signaling.CodeInvalidRequest: false, signaling.CodeOverloaded: true} {
		f := newMoveFixture(false)
		previous := f.members[viewerIndex].findNewestTransport()
		f.setAssignment(assignForwarders(1, 1, 2))
		f.refusalCode = refusalCode
		for transportID := uint16(2); transportID < 12; transportID++ {
			f.openTransport(viewerIndex, transportID, nil)
			f.advanceTime(2 * time.Second)
		}
		assert.Equal(t, isKept, previous.isActive(), "refusal code %q", refusalCode)
	}
}
