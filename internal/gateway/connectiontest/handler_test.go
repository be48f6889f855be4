package connectiontest

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/pki"
)

type fixedDirectory struct{ clusterpb.MediaDirectoryClient }

func (fixedDirectory) GetMediaDirectory(context.Context, *clusterpb.GetMediaDirectoryRequest, ...grpc.CallOption) (*clusterpb.GetMediaDirectoryResponse, error) {
	return &clusterpb.GetMediaDirectoryResponse{Forwarders: []*clusterpb.MediaEndpoint{
		{Addresses: []string{"192.0.2.2", "2001:db8::2"}, UdpPorts: []uint32{10000, 10001}, TcpPort: 443},
		{Addresses: []string{"192.0.2.1"}, UdpPorts: []uint32{10000}, TcpPort: 443},
	}}, nil
}

func TestServeRunsOnlyForTestLinks(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "secrets")
	require.NoError(t, pki.Generate(directory, nil))
	keyring, err := auth.LoadClusterKeyring(directory)
	require.NoError(t, err)
	handler := NewHandler(Services{
		Keyring: keyring, Directory: fixedDirectory{}, TURNServers: []config.TURNServer{{URL: "turns:turn.example.org:443"}},
		ListGatewayURLs: func() []string { return []string{"https://meet.example.org", "https://meet.example.org"} },
		VerifyToken: func(token string) (auth.Claims, *signaling.Error) {
			claims, err := keyring.VerifyToken(token, time.Now())
			if err != nil {
				return claims, &signaling.Error{Message: err.Error()}
			}
			return claims, nil
		},
	})
	post := func(token, path, body string) *httptest.ResponseRecorder {
		request, response := httptest.NewRequest(http.MethodPost, "/connection-test/"+path, strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		handler.ServeHTTP(response, request)
		return response
	}
	token, err := IssueLinkToken(keyring, time.Now().Add(time.Hour))
	require.NoError(t, err)
	expiredToken, err := IssueLinkToken(keyring, time.Now().Add(-time.Hour))
	require.NoError(t, err)

	var run Run
	require.NoError(t, json.Unmarshal(post(token, "start", "").Body.Bytes(), &run))
	require.Equal(t, []FirewallRule{
		{"gateway", "443", []string{"meet.example.org"}},
		{"udp", "10000-10001", []string{"192.0.2.2", "2001:db8::2"}},
		{"udp", "10000", []string{"192.0.2.1"}},
		{"tcp", "443", []string{"192.0.2.1", "192.0.2.2", "2001:db8::2"}},
		{"turn", "443", []string{"turn.example.org"}},
	}, run.Rules)
	for _, refusedToken := range []string{"", expiredToken, run.Token} {
		for _, path := range []string{"start", "transfer?download_bytes=1"} {
			require.Equal(t, http.StatusForbidden, post(refusedToken, path, "").Code)
		}
	}
	require.Equal(t, 1000, post(token, "transfer?download_bytes=1000", "upload").Body.Len())
	require.Equal(t, http.StatusBadRequest, post(token, "transfer?download_bytes=4194305", "").Code)
	require.Equal(t, http.StatusBadRequest, post(token, "transfer?download_bytes=0", strings.Repeat("x", maxTransferBytes+1)).Code)
}
