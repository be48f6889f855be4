package gateway

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/clusterpb"
)

func TestOwnerAnnouncesItsOwnURLUnlessItDrains(t *testing.T) {
	var gateways []*clusterpb.Node
	for index := range 20 {
		gateways = append(gateways, &clusterpb.Node{Zone: []string{"north", "south"}[index%2], PublicUrl: fmt.Sprint("https://gateway-", index)})
	}
	view := &clusterView{zone: "north", publicURL: gateways[0].PublicUrl}
	for range 100 {
		view.setGateways(gateways)
		urls, zones := view.GetGatewayURLs()
		require.Contains(t, urls[:maxZoneURLCount], view.publicURL)
		require.Equal(t, []string{"north", "north", "north", "north", "south", "south"}, zones)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(urls))), len(zones))

		view.setGateways(gateways[1:])
		urls, _ = view.GetGatewayURLs()
		require.NotContains(t, urls, view.publicURL)
	}
}
