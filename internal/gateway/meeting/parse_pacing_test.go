package meeting

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOffersWaitForAParseSlotAndSmallMessagesDoNot(t *testing.T) {
	for range cap(parseSlots) - 1 {
		defer acquireParseSlot(minPacedMessageBytes)()
	}
	releaseLastSlot := acquireParseSlot(minPacedMessageBytes)
	small, isParsed := []byte(`{"resync":{}}`), make(chan struct{})
	go func() {
		defer close(isParsed)
		_, _ = ParseMessage(append(bytes.Repeat([]byte(" "), minPacedMessageBytes), small...))
	}()
	_, refusal := ParseMessage(small)
	select {
	case <-isParsed:
		t.Error("a large message was parsed while every slot was in use")
	case <-time.After(100 * time.Millisecond):
	}
	releaseLastSlot()
	<-isParsed
	require.Nil(t, refusal)
}
