package admin

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/fairslots"
	"github.com/galewood-learning/galemeet/internal/roster"
)

// timetableLeader has one schedule for each start from 1 to scheduleCount, and truncates a response at maxResponseLength.
type timetableLeader struct {
	clusterpb.GlobalControllerClient
	scheduleCount, maxResponseLength int
}

func (l *timetableLeader) ListSchedules(_ context.Context, request *clusterpb.ListSchedulesRequest, _ ...grpc.CallOption) (*clusterpb.ListSchedulesResponse, error) {
	response := &clusterpb.ListSchedulesResponse{}
	for start := request.After.GetStartUnixMs() + 1; start <= int64(l.scheduleCount) && len(response.Schedules) < int(request.Limit); start++ {
		if response.IsTruncated = len(response.Schedules) == l.maxResponseLength; response.IsTruncated {
			break
		}
		response.Schedules = append(response.Schedules, &clusterpb.Schedule{MeetingId: "math", StartUnixMs: start})
	}
	return response, nil
}

func newLimitedClient(leader clusterpb.GlobalControllerClient) *Client {
	return &Client{leader: leader, listSlots: fairslots.New(maxLargeListCount, 1), querySlots: fairslots.New(maxQueryCount, maxCallerQueryCount)}
}

func beginSchoolRequest(t *testing.T, prefix string) (context.Context, *Request) {
	ctx, request := BeginRequest(t.Context())
	request.SetCaller(&auth.Caller{MeetingIDPrefix: prefix}, func() {})
	return ctx, request
}

func TestLargeListsInMemoryAreBoundedPerCallerAndInTotal(t *testing.T) {
	const rowCount = 2500
	readSchedules := func(ctx context.Context, client *Client, limit int) (int, error) {
		page, err := client.ListSchedules(ctx, PageRequest{Limit: limit}, ScheduleFilter{})
		return len(page.Items), err
	}
	readHistory := func(ctx context.Context, client *Client, limit int) (int, error) {
		var page Page[int]
		err := client.runQuery(ctx, nil, func(ctx context.Context, _ *eventdb.Tables) (err error) {
			page, err = readHistoryPage(ctx, PageRequest{Limit: limit}, func(_ *int, limit int) ([]int, error) { return make([]int, min(limit, rowCount)), nil },
				func(*int) (int, int) { return 0, 0 })
			return err
		})
		return len(page.Items), err
	}
	for name, readList := range map[string]func(context.Context, *Client, int) (int, error){"schedules": readSchedules, "history": readHistory} {
		synctest.Test(t, func(t *testing.T) {
			client := newLimitedClient(&timetableLeader{scheduleCount: rowCount, maxResponseLength: rowCount})
			requireResult := func(prefix string, limit, expectedCount int) *Request {
				ctx, request := beginSchoolRequest(t, prefix)
				if count, err := readList(ctx, client, limit); expectedCount == 0 {
					require.Equal(t, errTooManyLargeLists, err, name)
				} else {
					require.NoError(t, err, name)
					require.Equal(t, expectedCount, count, name)
				}
				return request
			}
			first := requireResult("school-1", 0, rowCount)
			requireResult("school-1", 0, 0)
			requireResult("school-2", 0, rowCount)
			requireResult("school-3", 0, 0)
			requireResult("school-1", MaxPageSize, MaxPageSize)
			time.AfterFunc(time.Second, first.ReleaseSlots)
			requireResult("school-1", 0, rowCount)
		})
	}
}

func TestUnreadListsAreBoundedPerCallerAndInTotal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const responseBytes = 64 << 20
		client := newLimitedClient(nil)
		var requests []*Request
		startUnreadLists := func(prefix string) (listCount int) {
			for ; listCount*responseBytes <= maxUnreadListBytes; listCount++ {
				ctx, request := beginSchoolRequest(t, prefix)
				if err := client.acquireListSlot(ctx); err != nil {
					require.Equal(t, errTooManyLargeLists, err)
					break
				}
				request.BeginResponse(responseBytes)
				requests = append(requests, request)
			}
			return listCount
		}
		for index, expectedCount := range []int{2, 2, 1, 1, 1, 1, 0} {
			require.Equal(t, expectedCount, startUnreadLists(fmt.Sprint("school-", index)), "lists of school %d", index)
		}
		time.AfterFunc(time.Second, requests[0].ReleaseSlots)
		require.Equal(t, 1, startUnreadLists("school-7"), "a list waits for the end of another's response")
	})
}

func TestPageOfLargeSchedulesIsCompleteAndCountsAsLargeList(t *testing.T) {
	ctx, _ := beginSchoolRequest(t, "school-1")
	page, err := newLimitedClient(&timetableLeader{scheduleCount: 100, maxResponseLength: 7}).ListSchedules(ctx, PageRequest{Limit: 50}, ScheduleFilter{})
	require.NoError(t, err)
	require.Len(t, page.Items, 50)
	require.Equal(t, "50.math", page.NextToken)
	require.False(t, lacksListSlot(ctx))
}

func TestQueriesOfOneSchoolLeaveConnectionsToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, connections := newLimitedClient(nil), make(chan struct{}, maxQueryCount)
		runQuery := func(prefix string, duration time.Duration) error {
			ctx, _ := beginSchoolRequest(t, prefix)
			return client.runQuery(ctx, nil, func(context.Context, *eventdb.Tables) error {
				connections <- struct{}{}
				time.Sleep(duration)
				<-connections
				return nil
			})
		}
		for range 20 {
			go func() { _ = runQuery("school-1", time.Second) }()
		}
		synctest.Wait()
		startTime := time.Now()
		require.NoError(t, runQuery("school-2", 0))
		require.Zero(t, time.Since(startTime))
		time.Sleep(time.Minute)
	})
}

func TestTeacherTokensOfOneSchoolArePaced(t *testing.T) {
	path, participants := filepath.Join(t.TempDir(), "token.keys"), make([]Participant, MaxPageSize)
	require.NoError(t, os.WriteFile(path, []byte("key "+strings.Repeat("ab", 32)), 0o600))
	keyring, err := auth.LoadKeyring(path)
	require.NoError(t, err)
	for index := range participants {
		participants[index] = Participant{ID: fmt.Sprint(index), Role: "teacher"}
	}
	client, caller := startTestClient(t), &auth.Caller{ID: "portal", MeetingIDPrefix: "school-1"}
	issuer := TokenIssuer{Client: client, Keyring: keyring}
	_, err = issuer.IssueTokens(t.Context(), caller, "school-1.math", TokenOptions{}, participants...)
	require.NoError(t, err)
	// This stands for an hour of further requests.
	limiter, isStored := client.teacherTokenLimiters.Load(getCallerKey(caller))
	require.True(t, isStored)
	for range 3600 {
		limiter.(*rate.Limiter).ReserveN(time.Now(), teacherTokensPerSecond)
	}
	_, err = issuer.IssueTokens(t.Context(), caller, "school-1.math", TokenOptions{}, participants[0])
	require.Equal(t, errTooManyTeacherTokens, err)
	_, err = issuer.IssueTokens(t.Context(), caller, "school-1.math", TokenOptions{}, Participant{ID: "student"})
	require.NoError(t, err)
	_, err = issuer.IssueTokens(t.Context(), &auth.Caller{ID: "portal", MeetingIDPrefix: "school-2"}, "school-2.math", TokenOptions{}, participants[0])
	require.NoError(t, err)
}

func TestExportOfManyCaptionsIsLargeList(t *testing.T) {
	client := startTestClient(t)
	eventstest.CommitEvents(t, client.store, "math", eventstest.NewSession(1, "ada", time.Now(), time.Minute)...)
	caption := roster.Event{Kind: roster.EventCaption, LessonID: 1, ParticipantID: "ada", Detail: "{}"}
	for batchCount := 1; batchCount <= 3; batchCount++ {
		eventstest.CommitEvents(t, client.store, "math", slices.Repeat([]roster.Event{caption}, MaxPageSize/2)...)
		ctx, request := beginSchoolRequest(t, "math")
		cues, err := client.ListCues(ctx, "math", 1, 0)
		require.NoError(t, err)
		require.Len(t, cues, batchCount*MaxPageSize/2)
		require.Equal(t, len(cues) <= MaxPageSize, lacksListSlot(ctx))
		request.ReleaseSlots()
	}
}
