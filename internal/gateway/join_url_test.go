package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/galewood-learning/galemeet/internal/knownbug"
	"github.com/galewood-learning/galemeet/internal/localcluster"
)

func TestCopyOfJoinURLGetsNoToken(t *testing.T) {
	knownbug.ExpectFailure(t, "join-url-works-repeatedly", "(?s)the copy works in its lesson.*the copy works in the next lesson", func(t *testing.T) {
		c := startCluster(t, localcluster.Options{Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 2}}})
		school := c.registerSchool(t, "school-1")
		const joinQuery = "meetingID=art&fullName=A&userID=1&role=MODERATOR"
		school.requireSuccess(t, "create", "meetingID=art")
		extractPageToken(t, school.fetchJoinPage(t, joinQuery))
		assert.NotRegexp(t, pageTokenPattern, school.fetchJoinPage(t, joinQuery), "the copy works in its lesson")
		school.requireSuccess(t, "end", "meetingID=art")
		school.requireSuccess(t, "create", "meetingID=art")
		assert.NotRegexp(t, pageTokenPattern, school.fetchJoinPage(t, joinQuery), "the copy works in the next lesson")
	})
}
