package gateway_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/localcluster"
)

// BenchmarkAPI times each call, with its own TLS handshake, on a meeting of 30 and one of 3,000 members.
//
//	go test ./internal/gateway -run '^$' -bench API -benchtime 50x
func BenchmarkAPI(b *testing.B) {
	c := startCluster(b, localcluster.Options{Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 2, GatewayCount: 2}}})
	edge := newBenchmarkEdge(b, c.Cluster)
	for _, memberCount := range []int{30, 3000} {
		meetingID := fmt.Sprint("size-", memberCount)
		for _, join := range edge.planMeeting(meetingID, 0, memberCount) {
			var answers sync.WaitGroup
			edge.startJoin(join, &answers)
			answers.Wait()
			require.True(b, join.isAccepted)
		}
		for _, call := range []struct{ name, method, path, body string }{
			{"token", http.MethodPost, "/v1/tokens", `{"meeting_id":"m","participant_id":"p"}`},
			{"status", http.MethodGet, "/v1/status", ""},
			{"list", http.MethodGet, "/v1/meetings", ""},
			{"schedule", http.MethodPut, "/v1/schedules/m", `{"start_time":"` + time.Now().Add(time.Hour).Format(time.RFC3339) + `","declared_size":30,"zone":"north"}`},
			{"meeting", http.MethodGet, "/v1/meetings/" + meetingID, ""},
			{"participant", http.MethodGet, "/v1/meetings/" + meetingID + "/participants/student-0", ""},
			{"mute_all", http.MethodPost, "/v1/meetings/" + meetingID + "/moderation", `{"action":"mute_all"}`},
			{"attendance", http.MethodGet, "/v1/meetings/" + meetingID + "/attendance.csv", ""},
			{"audit", http.MethodGet, "/v1/meetings/" + meetingID + "/audit", ""},
			{"attendance_json", http.MethodGet, "/v1/meetings/" + meetingID + "/attendance", ""},
			{"schedules", http.MethodGet, "/v1/schedules", ""},
			{"unschedule", http.MethodDelete, "/v1/schedules/m", ""},
			{"provider_groups", http.MethodGet, "/v1/provider-groups", ""},
			{"drain_zone", http.MethodPut, "/v1/drains/zones/north", ""},
			{"undrain_zone", http.MethodDelete, "/v1/drains/zones/north", ""},
			{"drain_node", http.MethodPut, "/v1/drains/nodes/north-forwarder-2", ""},
			{"undrain_node", http.MethodDelete, "/v1/drains/nodes/north-forwarder-2", ""},
		} {
			b.Run(meetingID+"/"+call.name, func(b *testing.B) {
				for b.Loop() {
					c.callAPI(b, http.StatusOK, call.method, call.path, call.body)
				}
			})
		}
	}
}
