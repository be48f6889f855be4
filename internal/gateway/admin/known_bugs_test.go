package admin

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/knownbug"
)

func TestUnreadListsOfSixSchoolsBlockNoOtherSchool(t *testing.T) {
	knownbug.ExpectFailure(t, "unread-lists-fill-budget", "the list of a school without unread lists was refused", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const schoolCount, listsPerSchool, responseBytes = 6, 2, 64 << 20
			client := newLimitedClient(nil)
			for index := range schoolCount * listsPerSchool {
				ctx, request := beginSchoolRequest(t, fmt.Sprint("school-", index/listsPerSchool))
				if client.acquireListSlot(ctx) == nil {
					request.BeginResponse(responseBytes)
				}
			}
			ctx, _ := beginSchoolRequest(t, "other-school")
			require.NoError(t, client.acquireListSlot(ctx), "the list of a school without unread lists was refused")
		})
	})
}
