package web

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
)

func TestUnchangedFileIsNotSentAgain(t *testing.T) {
	handler := NewHandler()
	requestFile := func(path, cachedTag string) *httptest.ResponseRecorder {
		request, recorder := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		request.Header.Set("If-None-Match", cachedTag)
		handler.ServeHTTP(recorder, request)
		return recorder
	}
	for _, path := range []string{"/", "/client/galemeet.js"} {
		response := requestFile(path, `"of-another-build"`)
		require.Equal(t, http.StatusOK, response.Code)
		require.Equal(t, http.StatusNotModified, requestFile(path, response.Header().Get("ETag")).Code)
	}
}

func TestPostedTokenStaysTextAndIsNotCached(t *testing.T) {
	request, response := httptest.NewRequest(http.MethodPost, "/join", strings.NewReader(`token="><b>`)), httptest.NewRecorder()
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	request.Header.Set("Accept-Encoding", "gzip")
	NewHandler().ServeHTTP(response, request)
	require.Contains(t, response.Body.String(), `content="&#34;&gt;&lt;b&gt;">`)
	require.Equal(t, "no-store", response.Header().Get("Cache-Control"))
}

func TestRefusalStaysTextAndCanBeFramed(t *testing.T) {
	request, response := httptest.NewRequest(http.MethodGet, "/join", nil), httptest.NewRecorder()
	request.Header.Set("Accept", "text/html,*/*")
	WriteRefusalPage(response, request, http.StatusForbidden, &signaling.Error{Code: signaling.CodeForbidden, Message: "<b>"})
	require.Equal(t, http.StatusForbidden, response.Code)
	require.Contains(t, response.Body.String(), `data-error-code="forbidden">&lt;b&gt;</small>`)
	require.NotContains(t, response.Header().Get("Content-Security-Policy"), "frame-ancestors")
}

func TestPageRefersToCompressedImmutableFiles(t *testing.T) {
	server := httptest.NewServer(NewHandler())
	defer server.Close()
	fetchFile := func(path, acceptedEncodings string) (http.Header, []byte) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/"+path, nil)
		require.NoError(t, err)
		request.Header.Set("Accept-Encoding", acceptedEncodings)
		response, err := server.Client().Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode, path)
		return response.Header, body
	}
	for _, pagePath := range []string{"", "dashboard.html"} {
		header, page := fetchFile(pagePath, "gzip;q=0, identity")
		require.Equal(t, "no-cache", header.Get("Cache-Control"))
		references := regexp.MustCompile(`(?:href|src)="([^"#]+)`).FindAllSubmatch(page, -1)
		require.NotEmpty(t, references)
		for _, reference := range references {
			_, expected := fetchFile(string(reference[1]), "identity")
			header, compressed := fetchFile(string(reference[1]), "gzip, deflate, br")
			require.Contains(t, header.Get("Cache-Control"), "immutable", string(reference[1]))
			decompressor, err := gzip.NewReader(bytes.NewReader(compressed))
			require.NoError(t, err)
			actual, err := io.ReadAll(decompressor)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
	header, _ := fetchFile("assets/of-another-build/page/main.js", "gzip")
	require.Equal(t, "no-cache", header.Get("Cache-Control"))
}

func TestIsolatedPageCanProbeGateway(t *testing.T) {
	recorder := httptest.NewRecorder()
	NewHandler().ServeHTTP(recorder, httptest.NewRequest(http.MethodHead, "/icon.svg", nil))
	require.Equal(t, "cross-origin", recorder.Header().Get("Cross-Origin-Resource-Policy"))
}
