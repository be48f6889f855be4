package node

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/pki"
)

func TestMetricsRequireTokenOutsideLoopback(t *testing.T) {
	environment := &Environment{Metrics: prometheus.NewRegistry(), Secrets: &pki.Secrets{ClusterKey: []byte("own")}}
	getStatus := func(isLoopback bool, path, token string) int {
		request, recorder := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		environment.newMonitoringHandler(isLoopback).ServeHTTP(recorder, request)
		return recorder.Code
	}
	require.Equal(t, http.StatusUnauthorized, getStatus(false, "/metrics", ""))
	require.Equal(t, http.StatusUnauthorized, getStatus(false, "/metrics", (&pki.Secrets{ClusterKey: []byte("other")}).GetMetricsToken()))
	require.Equal(t, http.StatusOK, getStatus(false, "/metrics", environment.Secrets.GetMetricsToken()))
	require.Equal(t, http.StatusOK, getStatus(false, "/healthz", ""))
	require.Equal(t, http.StatusOK, getStatus(true, "/metrics", ""))
}
