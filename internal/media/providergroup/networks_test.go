package providergroup

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Package simulator covers the control of groups in a closed loop.

func TestAddressesAreGroupedByLongestPrefixThenByDefaultPrefix(t *testing.T) {
	networks, err := ParseNetworks(strings.NewReader("# table\n10.0.0.0/8 AS1\n10.1.2.0/24 school # one building\n2001:db8::/40 AS1\n"))
	require.NoError(t, err)
	findKey := func(address string) Key { return networks.FindKey(netip.MustParseAddr(address)) }
	require.Equal(t, findKey("10.9.0.1"), findKey("2001:db8::1"))
	require.Equal(t, findKey("10.9.0.1"), findKey("::ffff:10.200.0.1"))
	require.NotEqual(t, findKey("10.9.0.1"), findKey("10.1.2.3"))
	require.Equal(t, findKey("198.51.100.1"), findKey("198.51.7.7"))
	require.NotEqual(t, findKey("198.51.100.1"), findKey("198.52.100.1"))
	require.Equal(t, findKey("198.51.100.1"), new(Networks).FindKey(netip.MustParseAddr("198.51.0.9")))
}

func TestInvalidNetworkTableNamesTheLine(t *testing.T) {
	for _, input := range []string{"\n10.0.0.0/8", "\n10.0.0.0/33 a", "10.0.0.0/8 a\n10.1.0.0/8 b"} {
		_, err := ParseNetworks(strings.NewReader(input))
		require.ErrorContains(t, err, "line 2")
	}
}

func TestTableSumsLatestSummariesUntilTheyExpire(t *testing.T) {
	var table Table
	table.Replace(0, "a", []Summary{{Key: 1, LimitedCount: 99}})
	table.Replace(0, "a", []Summary{{Key: 1, LimitedCount: 2, ShareSumKbps: 600}})
	table.Replace(summaryLifetime/2, "b", []Summary{{Key: 1, CongestedCount: 4, LimitedCount: 1, ShareSumKbps: 300}})
	require.Equal(t, Totals{1: {Key: 1, CongestedCount: 4, LimitedCount: 3, ShareSumKbps: 900}}, table.SumTotals(summaryLifetime/2))
	require.EqualValues(t, 1, table.SumTotals(summaryLifetime)[1].LimitedCount)
	require.Empty(t, table.SumTotals(time.Hour))
}

func TestGroupIsDeletedWithItsLastMember(t *testing.T) {
	var tracker Tracker
	var first, second Member
	tracker.Join(&first, 1, 1, 1)
	tracker.Join(&second, 1, 1, 2)
	tracker.Leave(&first)
	tracker.Leave(&first)
	require.Len(t, tracker.groups, 1)
	require.Empty(t, tracker.AppendSummaries(nil))
	tracker.Leave(&second)
	require.Empty(t, tracker.groups)
}

func FuzzParseNetworks(f *testing.F) {
	f.Add("10.0.0.0/8 a\n::/0 b # c\n")
	f.Fuzz(func(t *testing.T, input string) {
		if networks, err := ParseNetworks(strings.NewReader(input)); err == nil {
			require.Equal(t, networks.FindKey(netip.MustParseAddr("10.0.0.1")), networks.FindKey(netip.MustParseAddr("::ffff:10.0.0.1")))
		}
	})
}
