package webhook

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReceiverFollowsNoRedirect(t *testing.T) {
	var redirectedCount atomic.Int32
	mux := http.NewServeMux()
	mux.Handle("/events", http.RedirectHandler("/other", http.StatusTemporaryRedirect))
	mux.HandleFunc("/other", func(http.ResponseWriter, *http.Request) { redirectedCount.Add(1) })
	server := httptest.NewServer(mux)
	defer server.Close()
	secretPath := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secretPath, []byte(strings.Repeat("s", minSecretBytes)), 0o600))
	r, err := newReceiver(server.URL+"/events", secretPath)
	require.NoError(t, err)

	require.ErrorContains(t, r.postBody(t.Context(), []byte("{}")), "307")
	require.Zero(t, redirectedCount.Load())
}
