package gateway_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const launchWorkerCount = 96

func runConcurrently(count int, run func(index int)) {
	var workers sync.WaitGroup
	var startedCount atomic.Int64
	for range launchWorkerCount {
		workers.Go(func() {
			for index := int(startedCount.Add(1)) - 1; index < count; index = int(startedCount.Add(1)) - 1 {
				run(index)
			}
		})
	}
	workers.Wait()
}

// measureRequests reports the rate of b.N requests, and the CPU time of each. The controllers include the shards.
func (c *testCluster) measureRequests(b *testing.B, expectedText string, sendRequest func(index int) string) {
	usageBefore := sumUsage(c.Cluster)
	b.ResetTimer()
	runConcurrently(b.N, func(index int) {
		if body := sendRequest(index); !strings.Contains(body, expectedText) {
			b.Error(body)
		}
	})
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "requests/s")
	for _, role := range []pki.Role{pki.RoleGateway, pki.RoleGlobalController} {
		b.ReportMetric(float64((sumUsage(c.Cluster)[role].CPUTime-usageBefore[role].CPUTime).Microseconds())/float64(b.N), string(role)+"-µs/op")
	}
}

// BenchmarkLaunches sends students' requests over pooled TLS connections. Half of them concern one of 200 meetings.
func BenchmarkLaunches(b *testing.B) {
	const meetingCount = 200
	c := startCluster(b, localcluster.Options{ShardCount: 2, Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 4, GatewayCount: 2}}})
	p, selectors := c.startPlatform(b, "school-1"), make([]string, meetingCount)
	transport := c.httpClient.Transport.(*http.Transport)
	transport.DisableKeepAlives, transport.MaxIdleConnsPerHost = false, launchWorkerCount
	runConcurrently(meetingCount, func(index int) {
		created := p.requireSuccess(b, "create", fmt.Sprint("meta_bbb-meeting-size-hint=1&meetingID=", index))
		selectors[index] = fmt.Sprintf("meetingID=%d&createTime=%d", index, created.CreateTime)
		require.NoError(b, c.joinWithToken(b, index%2, extractPageToken(b, p.fetchJoinPage(b, selectors[index]+"&role=MODERATOR"))))
	})
	for _, call := range [][2]string{{"join", "galemeet-token"}, {"create", "SUCCESS"}, {"getMeetingInfo", "<running>true"}} {
		b.Run(call[0], func(b *testing.B) {
			c.measureRequests(b, call[1], func(index int) string {
				query := fmt.Sprint(selectors[max(0, index/2%(2*meetingCount)-meetingCount)], "&role=VIEWER&userID=", index)
				return fetchBody(b, c.httpClient, p.signURL(index%2, call[0], query), nil)
			})
		})
	}
	b.Run("LTILogin", func(b *testing.B) {
		c.measureRequests(b, ".", func(index int) string {
			_, nonce := p.startLogin(b, index%2)
			return nonce
		})
	})
	b.Run("LTILaunch", func(b *testing.B) {
		browsers, forms := make([]*http.Client, b.N), make([]url.Values, b.N)
		runConcurrently(b.N, func(index int) {
			browser, nonce := p.startLogin(b, index%2)
			browsers[index], forms[index] = browser, p.signLaunch(b, p.key.Load(), nonce, nil)
		})
		c.measureRequests(b, "galemeet-token", func(index int) string {
			return fetchBody(b, browsers[index], p.formatURL(index%2, "/lti/launch"), forms[index])
		})
	})
}
