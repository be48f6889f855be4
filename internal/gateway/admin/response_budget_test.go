package admin

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// pipeResponse is a response whose connection has no buffer.
type pipeResponse struct{ net.Conn }

func (pipeResponse) Header() http.Header { return http.Header{} }
func (pipeResponse) WriteHeader(int)     {}

// runListsOfSixSchools fills the budget with lists that readList consumes, and then requests one for callerPrefix.
// It returns how many had ended by that request's result, and how many were read completely in the end.
func runListsOfSixSchools(t *testing.T, callerPrefix string, readList func(io.Reader) int64) (endedCount, completeCount int, err error) {
	const schoolCount, listsPerSchool = 6, 2
	client, content := newLimitedClient(nil), make([]byte, 64<<20)
	var requests []*Request
	for index := range schoolCount * listsPerSchool {
		ctx, request := beginSchoolRequest(t, fmt.Sprint("school-", index/listsPerSchool))
		if client.acquireListSlot(ctx) == nil {
			request.BeginResponse(len(content))
			requests = append(requests, request)
		}
	}
	var endedTransfers, completeTransfers atomic.Int32
	var workers sync.WaitGroup
	for _, request := range requests {
		server, reader := net.Pipe()
		require.NoError(t, server.SetWriteDeadline(time.Now().Add(ResponseTimeout)))
		workers.Go(func() {
			request.WriteContent(pipeResponse{server}, server, content)
			endedTransfers.Add(1)
			request.ReleaseSlots()
			_ = server.Close()
		})
		workers.Go(func() {
			if readList(reader) == int64(len(content)) {
				completeTransfers.Add(1)
			}
		})
	}
	ctx, _ := beginSchoolRequest(t, callerPrefix)
	err = client.acquireListSlot(ctx)
	endedCount = int(endedTransfers.Load())
	workers.Wait()
	require.Empty(t, client.responses.transfers)
	return endedCount, int(completeTransfers.Load()), err
}

// createPacedReader returns a function that reads bytesPerSecond at the start of each second.
func createPacedReader(bytesPerSecond int64) func(io.Reader) int64 {
	return func(reader io.Reader) (totalBytes int64) {
		for ; ; time.Sleep(time.Second) {
			byteCount, err := io.CopyN(io.Discard, reader, bytesPerSecond)
			if totalBytes += byteCount; err != nil {
				return totalBytes
			}
		}
	}
}

func TestUnreadListsOfSixSchoolsBlockNoOtherSchool(t *testing.T) {
	for name, readList := range map[string]func(io.Reader) int64{
		"unread": func(io.Reader) int64 { return 0 },
		"fast start": func(reader io.Reader) int64 {
			byteCount, _ := io.CopyN(io.Discard, reader, 32<<20)
			return byteCount
		},
		"too slow to finish": createPacedReader(256 << 10),
	} {
		synctest.Test(t, func(t *testing.T) {
			endedCount, _, err := runListsOfSixSchools(t, "other-school", readList)
			require.NoError(t, err, "%s: the list of a school without unread lists was refused", name)
			require.Equal(t, 1, endedCount, "%s: only the necessary list ends", name)
		})
	}
}

func TestListThatCanFinishInTimeIsNotAborted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, completeCount, err := runListsOfSixSchools(t, "other-school", createPacedReader(1200<<10))
		require.Equal(t, errTooManyLargeLists, err)
		require.Equal(t, 8, completeCount)
	})
}

func TestSchoolWithUnreadListsAbortsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		endedCount, _, err := runListsOfSixSchools(t, "school-0", func(io.Reader) int64 { return 0 })
		require.Equal(t, errTooManyLargeLists, err)
		require.Zero(t, endedCount)
	})
}
