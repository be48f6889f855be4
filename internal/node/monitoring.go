package node

import (
	"crypto/subtle"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// ServeMonitoring serves /metrics, /healthz and /readyz at address until the result is closed.
// A loopback address also serves Go's profiles below /debug/pprof/. On any other, /metrics requires the metrics token.
func (e *Environment) ServeMonitoring(address string) (io.Closer, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen on the metrics address: %w", err)
	}
	e.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	e.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "galemeet_certificate_expiry_timestamp_seconds",
		Help: "When the node's certificate for connections between nodes expires, as a Unix time.",
	}, func() float64 { return float64(e.Secrets.GetCertificateExpiry().Unix()) }))
	e.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "galemeet_build_info", Help: "1, with the version of the node's binary.", ConstLabels: prometheus.Labels{"version": e.Version},
	}, func() float64 { return 1 }))
	e.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "galemeet_ready", Help: "1 while /readyz answers 200."}, func() float64 {
		if e.checkReadiness() != nil {
			return 0
		}
		return 1
	}))
	bound, isTCP := listener.Addr().(*net.TCPAddr)
	server := &http.Server{Handler: e.newMonitoringHandler(isTCP && bound.IP.IsLoopback()), ReadHeaderTimeout: 5 * time.Second}
	go func() { _ = server.Serve(listener) }()
	return server, nil
}

func (e *Environment) newMonitoringHandler(isLoopback bool) http.Handler {
	mux := http.NewServeMux()
	metricsHandler := promhttp.HandlerFor(e.Metrics, promhttp.HandlerOpts{})
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if err := e.checkReadiness(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ready")
	})
	if isLoopback {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	} else {
		metricsHandler = requireBearerToken(e.Secrets.GetMetricsToken(), metricsHandler)
	}
	mux.Handle("GET /metrics", metricsHandler)
	return mux
}

func requireBearerToken(expectedToken string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
		if !strings.EqualFold(scheme, "Bearer") || subtle.ConstantTimeCompare([]byte(token), []byte(expectedToken)) != 1 {
			writer.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(writer, "the Authorization header must be Bearer and the output of galemeet token --metrics", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
