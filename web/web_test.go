package web

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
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
