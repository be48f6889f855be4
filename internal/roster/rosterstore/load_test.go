package rosterstore

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/storetest"
)

type countingConnection struct {
	net.Conn
	receivedBytes *atomic.Int64
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}

// On a limited link, the bytes in flight are the time for which every other request waits.
func TestTakeoverBoundsTheBytesInFlight(t *testing.T) {
	const meetingCount, chatBytes = 256, 32 << 10
	member := storetest.StartMember(t)
	var receivedBytes, loadedBytes atomic.Int64
	client, err := store.NewClient(store.ClientOptions{
		Addresses: []string{member.GetClientAddress()}, RequestTimeout: storetest.RequestTimeout,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			return countingConnection{connection, &receivedBytes}, err
		},
	})
	require.NoError(t, err)
	defer client.Close()
	committer := store.NewCommitter(client, store.CommitterOptions{})
	defer committer.Close()
	s := New(committer)

	var pending sync.WaitGroup
	ownerEpochs := map[string]uint64{}
	for index := range meetingCount {
		meetingID := fmt.Sprint("class-", index)
		ownerEpochs[meetingID] = storetest.SetOwner(t, client, meetingID, "owner")
		chat := &roster.ChatBatch{ID: 1, Messages: []signaling.ChatMessage{{Text: strings.Repeat("x", chatBytes)}}}
		pending.Add(1)
		s.Commit(meetingID, ownerEpochs[meetingID], &roster.Commit{Chat: chat}, func(roster.CommitStatus, uint64) { pending.Done() })
	}
	pending.Wait()

	receivedBytes.Store(0)
	inFlightBytes := make(chan int64, meetingCount)
	for meetingID, ownerEpoch := range ownerEpochs {
		s.Load(meetingID, ownerEpoch, func(state roster.State, err error) {
			assert.NoError(t, err)
			assert.Len(t, state.Chat, 1)
			inFlightBytes <- receivedBytes.Load() - loadedBytes.Add(chatBytes)
		})
	}
	var maxInFlightBytes int64
	for range meetingCount {
		maxInFlightBytes = max(maxInFlightBytes, <-inFlightBytes)
	}
	require.Less(t, maxInFlightBytes, int64(meetingCount*chatBytes/4))
}
