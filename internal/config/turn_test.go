package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValidateTURNServers(t *testing.T) {
	for expectedError, servers := range map[string][]TURNServer{
		"expected turns:HOST:PORT":      {{Name: "a", URL: "turn:turn.example.org:3478?transport=tcp"}},
		`"https://turn.example.org"`:    {{Name: "a", URL: "https://turn.example.org"}},
		"Firefox refuses an IP address": {{Name: "a", URL: "turns:192.0.2.1:443"}},
		"needs turn.secret_file":        {{URL: "turns:turn.example.org:443"}},
		"turn.servers[1]: an earlier":   {{Name: "a", URL: "turns:a.example.org:443"}, {Name: "a", URL: "turns:b.example.org:443"}},
	} {
		require.ErrorContains(t, TURN{Servers: servers}.validate(), expectedError)
	}
}

func TestAddTURNServers(t *testing.T) {
	cluster, err := Generate([]string{"north=192.0.2.1"})
	require.NoError(t, err)
	_, err = cluster.AddTURNServers("south=a.example.org")
	require.ErrorContains(t, err, "expected ZONE=HOST")
	hosts, err := cluster.AddTURNServers("north=a.example.org, b.example.org")
	require.NoError(t, err)
	require.Equal(t, []string{"a.example.org", "b.example.org"}, hosts)
	require.Equal(t, &TURNServer{Name: "turn-2", Zone: "north", URL: "turns:b.example.org:443"}, cluster.TURN.FindServer("turn-2"))
}
