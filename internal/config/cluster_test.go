package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

func writeClusterFile(t testing.TB) (*Cluster, string) {
	t.Helper()
	cluster, err := Generate([]string{"north=192.0.2.1,192.0.2.2,192.0.2.3", "south=2001:db8::1"})
	require.NoError(t, err)
	cluster.Placement.Rebalancing = false
	path := filepath.Join(t.TempDir(), FileName)
	require.NoError(t, cluster.Write(path))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return cluster, string(content)
}

func TestParseReturnsWrittenCluster(t *testing.T) {
	expected, content := writeClusterFile(t)
	for name, variant := range map[string]string{
		"clean":           content,
		"byte order mark": "\ufeff" + content,
		"CRLF":            strings.ReplaceAll(content, "\n", "\r\n"),
	} {
		actual, err := Parse([]byte(variant))
		require.NoError(t, err, name)
		require.Equal(t, expected, actual, name)
	}
}

func TestParseNamesCauseOfError(t *testing.T) {
	_, content := writeClusterFile(t)
	for _, testCase := range []struct{ old, replacement, expectedError string }{
		{"global_controllers:", "global_controller:", "line 2: global_controller: unknown key; expected one of secrets_directory, global_controllers"},
		{"role: home", "role: hom", `zones[0].role is "hom"`},
		{"192.0.2.1:7100", "192.0.2.256:7100", `zones[0].controllers[0].address is "192.0.2.256:7100"`},
		{"192.0.2.1:7001", "192.0.2.1:7000", "repeats the address 192.0.2.1:7000"},
		{"zone: south", "zone: east", `global_controllers[1].zone is "east"`},
		{"name: global-2", "name: ../global", `name "../global" must be`},
		{"zone_duration: 5s", "zone_duration: 10", `lease.zone_duration: expected a duration with a unit of ms, s, m, h or d, got "10"`},
		{"count: 50000", "count: '50000'", `gateway.max_connection_count: expected a number, got the quoted string "50000"`},
		{"count: 50000", "count: 50.000", `gateway.max_connection_count: expected a whole decimal number without a period or comma, got "50.000"`},
		{"gateway_duration: 1.6s", "gateway_duration: -1s", "lease.gateway_duration is -1s; expected 0s or more"},
		{"max_padding_share: 0.2", "egress_limit_mbps: .inf", "forwarder.egress_limit_mbps is +Inf"},
		{"count: 50000", "count: 50,000", `expected a whole decimal number`},
		{"max_padding_share: 0.2", "egress_limit_mbps: 10.000", `"10.000" is ambiguous; write 10000`},
		{"max_padding_share: 0.2", "<<: {egress_limit: 1}", `forwarder.egress_limit: unknown key`},
		{"forwarder:\n", "forwarder: &loop\n    <<: *loop\n", `contains itself`},
		{"    member_timeout", "\tmember_timeout", "is indented with a tab"},
		{"    member_timeout", "\u00a0\u00a0member_timeout", "has a no-break space"},
		{"member_timeout: ", "member_timeout:\u00a0", "has a no-break space"},
		{"role: home", "role: home\u00a0", "has a no-break space"},
		{"role: home", "role: [home]", "zones[0].role: expected a string, got a list of length 1"},
		{"lease:", "history: {database_url_file: 'postgres://user:secret@host/galemeet'}\nlease:", "database_url_file is a URL"},
		{"lease:", "---\nlease:", "expected one YAML document, found a second"},
		{"lease:", "gateway: {}\nlease:", `mapping key "gateway" already defined`},
	} {
		require.Contains(t, content, testCase.old)
		_, err := Parse([]byte(strings.Replace(content, testCase.old, testCase.replacement, 1)))
		require.ErrorContains(t, err, testCase.expectedError)
	}
}

func TestParseReadsDecimalNumbersAndDays(t *testing.T) {
	_, content := writeClusterFile(t)
	cluster, err := Parse([]byte(strings.NewReplacer("count: 50000", "count: 050000", "max_padding_share: 0.2", "egress_limit_mbps: 01000",
		"member_timeout: 15s", "member_timeout: 30d", "overflow_idle_timeout: 15m0s", "overflow_idle_timeout: 1d12h").Replace(content)))
	require.NoError(t, err)
	require.Equal(t, 50_000, cluster.Gateway.MaxConnectionCount)
	require.InDelta(t, 1000, cluster.Forwarder.EgressLimitMbps, 0)
	require.Equal(t, 30*24*time.Hour, cluster.Gateway.MemberTimeout)
	require.Equal(t, 36*time.Hour, cluster.Placement.OverflowIdleTimeout)
}

func TestGenerateSpreadsGlobalControllers(t *testing.T) {
	oneZone, err := Generate([]string{"a=192.0.2.1,192.0.2.2,192.0.2.3"})
	require.NoError(t, err)
	require.Len(t, oneZone.GlobalControllers, 3)
	require.Equal(t, "192.0.2.3:7006", oneZone.GlobalControllers[2].Address)

	sixZones, err := Generate([]string{"a=192.0.2.1", "b=192.0.2.2", "c=192.0.2.3", "d=192.0.2.4", "e=192.0.2.5", "f=192.0.2.6"})
	require.NoError(t, err)
	var zones []string
	for _, controller := range sixZones.GlobalControllers {
		zones = append(zones, controller.Zone)
	}
	require.Equal(t, []string{"a", "b", "c", "d", "e"}, zones)
}

func FuzzParse(f *testing.F) {
	_, content := writeClusterFile(f)
	f.Add([]byte(content))
	f.Fuzz(func(t *testing.T, content []byte) {
		if cluster, err := Parse(content); err == nil {
			require.NotNil(t, cluster.FindZone(cluster.GlobalControllers[0].Zone))
		}
	})
}

func FuzzGenerate(f *testing.F) {
	f.Add("north=192.0.2.1,192.0.2.2", "south=2001:db8::1")
	f.Fuzz(func(t *testing.T, firstZone, secondZone string) {
		cluster, err := Generate([]string{firstZone, secondZone})
		if err != nil {
			return
		}
		content, err := yaml.Marshal(cluster)
		require.NoError(t, err)
		parsed, err := Parse(content)
		require.NoError(t, err)
		require.Equal(t, cluster, parsed)
	})
}
