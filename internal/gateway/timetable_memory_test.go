package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
)

func TestSchoolThatFillsItsQuotaWithLargestPoliciesFitsDocumentedMemory(t *testing.T) {
	// docs/api.md has these figures. A batch is nearly the largest body.
	const schoolQuota, lessonWeight, maxResidentBytes, batchLength = 1_250_000, 58, 4e9, 70
	c := startCluster(t, localcluster.Options{
		Zones:     []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 1}},
		Configure: func(cluster *config.Cluster) { cluster.Lease.NodeDuration = 1500 * time.Millisecond },
	})
	operatorToken := c.apiToken
	c.apiToken = strings.TrimSpace(c.runCommand(t, "token", "--api", "school-1", "--scope", "meetings", "--meeting-prefix", "school-1"))
	var policy signaling.LessonPolicy
	for index := range 100 {
		policy.BannedIDs = append(policy.BannedIDs, fmt.Sprintf("%0128d", index))
	}
	startTime := time.Now().Add(24 * time.Hour)
	encodeBatch := func(meetingPrefix string, batchIndex int) string {
		schedules := make([]admin.Schedule, batchLength)
		for index := range schedules {
			schedules[index] = admin.Schedule{MeetingID: fmt.Sprintf("%s.class-%d", meetingPrefix, batchIndex*batchLength+index), StartTime: startTime, DeclaredSize: 25, Zone: "north", Policy: policy}
		}
		return encodeJSON(t, "schedules", schedules)
	}

	const batchCount = schoolQuota / lessonWeight / batchLength
	peakBytes := 0
	for batchIndex := range batchCount {
		c.callAPI(t, http.StatusOK, http.MethodPost, "/v1/schedules", encodeBatch("school-1", batchIndex))
		for _, controller := range c.SelectRole(pki.RoleGlobalController) {
			peakBytes = max(peakBytes, controller.ReadUsage().ResidentBytes)
		}
		require.LessOrEqual(t, peakBytes, int(maxResidentBytes), "a global controller's resident bytes with %d lessons", (batchIndex+1)*batchLength)
	}
	t.Logf("%d lessons took at most %d MB", batchCount*batchLength, peakBytes/1e6)
	require.Contains(t, c.callAPI(t, http.StatusBadRequest, http.MethodPost, "/v1/schedules", encodeBatch("school-1", batchCount)), fmt.Sprint("its quota is ", schoolQuota))

	c.apiToken = operatorToken
	c.callAPI(t, http.StatusOK, http.MethodPost, "/v1/schedules", encodeBatch("school-2", 0))
	_, err := c.joinMeeting(t, 0, stepTimeout, `{"meeting_id":"school-2.art","participant_id":"ada"}`)
	require.NoError(t, err)
}
