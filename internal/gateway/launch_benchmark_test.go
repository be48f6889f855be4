package gateway_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// classSize is also the number of launches per teacher.
const classSize = 30

var (
	launchWorkerCount  = flag.Int("launches.workers", 192, "simultaneous launches of BenchmarkLaunches")
	launchGatewayCount = flag.Int("launches.gateways", 4, "gateways of BenchmarkLaunches")
)

func runConcurrently(count int, run func(index int)) {
	var workers sync.WaitGroup
	var startedCount atomic.Int64
	for range *launchWorkerCount {
		workers.Go(func() {
			for index := int(startedCount.Add(1)) - 1; index < count; index = int(startedCount.Add(1)) - 1 {
				run(index)
			}
		})
	}
	workers.Wait()
}

// measureLaunches reports the rate of b.N launches, their latency, and the CPU time of each. The controllers include the shards.
func (c *testCluster) measureLaunches(b *testing.B, runLaunch func(index int) (page string)) {
	usageBefore, latencies := sumUsage(c.Cluster), make([]time.Duration, b.N)
	b.ResetTimer()
	runConcurrently(b.N, func(index int) {
		startTime := time.Now()
		if page := runLaunch(index); !strings.Contains(page, `name="galemeet-token" content="ey`) {
			b.Errorf("%.300s", page)
		}
		latencies[index] = time.Since(startTime)
	})
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "launches/s")
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[b.N*99/100].Milliseconds()), "p99-ms")
	for _, role := range []pki.Role{pki.RoleGateway, pki.RoleGlobalController} {
		b.ReportMetric(float64((sumUsage(c.Cluster)[role].CPUTime-usageBefore[role].CPUTime).Microseconds())/float64(b.N), string(role)+"-µs/op")
	}
}

// BenchmarkLaunches sends all requests of each platform's launch over pooled TLS connections.
// Half of the launches concern one of 200 meetings, which has a full class. The others have 5 members.
func BenchmarkLaunches(b *testing.B) {
	const meetingCount, memberCount = 200, 5
	c := startCluster(b, localcluster.Options{ShardCount: 2, Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 4, GatewayCount: *launchGatewayCount}}})
	p, selectors := c.startPlatform(b, "school-1"), make([]string, meetingCount)
	transport := c.httpClient.Transport.(*http.Transport)
	transport.DisableKeepAlives, transport.MaxIdleConnsPerHost = false, *launchWorkerCount
	selectGateway := func() int { return rand.N(*launchGatewayCount) }
	runConcurrently(meetingCount, func(index int) {
		var created bigBlueButtonResponse
		require.Eventually(b, func() bool {
			created = p.callAPI(b, selectGateway(), "create", fmt.Sprint("meta_bbb-meeting-size-hint=1&meetingID=", index))
			return created.ReturnCode == "SUCCESS"
		}, stepTimeout, pollInterval)
		selectors[index] = fmt.Sprintf("meetingID=%d&createTime=%d", index, created.CreateTime)
	})
	runConcurrently(meetingCount*memberCount+classSize-memberCount, func(index int) {
		selector := selectors[max(0, index-classSize+memberCount)/memberCount]
		require.NoError(b, c.joinWithToken(b, selectGateway(), extractPageToken(b, p.fetchJoinPage(b, selector+"&role=VIEWER"))))
	})
	// Moodle calls getMeetingInfo a second time unless its cache has the answer, which it has during a burst of launches.
	for _, platform := range [][3]string{{"Moodle", "getMeetingInfo", "<running>true"}, {"Canvas", "create", "SUCCESS"}} {
		b.Run(platform[0], func(b *testing.B) {
			c.measureLaunches(b, func(index int) string {
				selector, role := selectors[max(0, rand.N(2*meetingCount)-meetingCount)], "VIEWER"
				if body := fetchBody(b, c.httpClient, p.signURL(selectGateway(), platform[1], selector), nil); !strings.Contains(body, platform[2]) {
					return body
				}
				if index%classSize == 0 {
					role = "MODERATOR"
				}
				return fetchBody(b, c.httpClient, p.signURL(selectGateway(), "join", fmt.Sprint(selector, "&role=", role, "&userID=", index)), nil)
			})
		})
	}
	b.Run("LTI", func(b *testing.B) {
		// The platform's signatures are computed in advance, so the measured login of each launch is another than the one that it uses.
		browsers, forms := make([]*http.Client, b.N), make([]url.Values, b.N)
		runConcurrently(b.N, func(index int) {
			browser, nonce := p.startLogin(b, selectGateway())
			changes := jwt.MapClaims{}
			if index%classSize == 0 {
				changes[ltiClaimPrefix+"roles"] = []string{"Instructor"}
			}
			browsers[index], forms[index] = browser, p.signLaunch(b, p.key.Load(), nonce, changes)
		})
		c.measureLaunches(b, func(index int) string {
			p.startLogin(b, selectGateway())
			return fetchBody(b, browsers[index], p.formatURL(selectGateway(), "/lti/launch"), forms[index])
		})
		require.LessOrEqual(b, p.fetchCount.Load(), int64(*launchGatewayCount), "requests to the platform")
	})
}
