package meeting

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// acquireAllParseSlots leaves the release of one slot to the test.
func acquireAllParseSlots(t *testing.T) {
	for index := range cap(parseSlots) {
		require.True(t, acquireParseSlot(t.Context()))
		if index > 0 {
			t.Cleanup(releaseParseSlot)
		}
	}
}

func TestOffersWaitForAParseSlotAndSmallMessagesDoNot(t *testing.T) {
	acquireAllParseSlots(t)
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
	releaseParseSlot()
	<-isParsed
	require.Nil(t, refusal)
}

func TestJoinLeavesTheParseQueueWhenItsContextEnds(t *testing.T) {
	acquireAllParseSlots(t)
	defer releaseParseSlot()
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, refusal := ParseMessageContext(ctx, bytes.Repeat([]byte(" "), minPacedMessageBytes))
	require.Equal(t, ErrTooManyJoins, refusal)
}

func TestWaitForQueuedParsesBlocksWhileEverySlotIsInUse(t *testing.T) {
	acquireAllParseSlots(t)
	startTime := time.Now()
	time.AfterFunc(50*time.Millisecond, releaseParseSlot)
	WaitForQueuedParses()
	require.GreaterOrEqual(t, time.Since(startTime), 50*time.Millisecond)
}
