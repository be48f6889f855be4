package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/gateway/socket"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const (
	// requestTimeout bounds the TLS handshake and the reading of a request.
	requestTimeout = 10 * time.Second
	// idleTimeout exceeds the 60 to 600 s for which load balancers pool a connection. They answer 502 if it closes during its reuse.
	idleTimeout    = 620 * time.Second
	maxHeaderBytes = 16 << 10
	// plainOverloadResponse is the counterpart of signaling.OverloadAlertRecord without TLS.
	plainOverloadResponse = "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nContent-Length: 0\r\n\r\n"
)

// publicListener accepts the clients' connections from gate, with TLS unless it is turned off.
type publicListener struct {
	net.Listener
	gate    *socket.Gate
	tickets *reconnectionTickets
	// certificate is nil without TLS.
	certificate *pki.CertificateReloader
}

func (l *publicListener) registerMetrics(registerer prometheus.Registerer) {
	if l.certificate != nil {
		l.certificate.RegisterPublicExpiry(registerer)
	}
}

// listenPublicly opens the listener for clients, and completes options.PublicURL.
func listenPublicly(cluster *config.Cluster, options *Options, maxQueueLength int, reportShed func()) (*publicListener, error) {
	host, _, err := net.SplitHostPort(options.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	if options.PlainHTTP && !config.IsLoopbackHost(host) {
		return nil, fmt.Errorf("--plain-http requires a loopback address, but --listen is %q", options.ListenAddress)
	}
	if options.PublicURL == "" && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return nil, fmt.Errorf("--public-url is required, because --listen %q names no host", options.ListenAddress)
	}
	if options.PublicURL != "" {
		if err := config.ValidateGatewayURL("--public-url", options.PublicURL); err != nil {
			return nil, err
		}
	}
	tickets := &reconnectionTickets{retention: cluster.Gateway.MemberTimeout}
	scheme, gateOptions := "http", socket.GateOptions{
		MaxQueueLength: maxQueueLength, Refusal: plainOverloadResponse, ReportShed: reportShed,
		WaitForBacklog: meeting.WaitForQueuedParses, IsReconnection: tickets.redeemTicket,
	}
	var certificate *pki.CertificateReloader
	if !options.PlainHTTP {
		if certificate, err = pki.NewCertificateReloader(cluster.ResolvePath(cluster.Gateway.TLSCertificateFile), cluster.ResolvePath(cluster.Gateway.TLSKeyFile)); err != nil {
			return nil, err
		}
		scheme, gateOptions.Refusal = "https", signaling.OverloadAlertRecord
	}
	// WebSocket pings detect dead peers, so TCP keepalives are redundant.
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), "tcp", options.ListenAddress)
	if err != nil {
		return nil, err
	}
	options.PublicURL = strings.TrimSuffix(cmp.Or(options.PublicURL, scheme+"://"+listener.Addr().String()), "/")
	gate := socket.NewGate(listener, gateOptions)
	if options.PlainHTTP {
		return &publicListener{socket.WrapListener(gate), gate, tickets, nil}, nil
	}
	return &publicListener{tls.NewListener(socket.WrapListener(gate), newPublicTLSConfig(certificate, gate.IsCongested)), gate, tickets, certificate}, nil
}

// newPublicTLSConfig omits the post-quantum key exchange while isCongested, which saves a quarter of a handshake.
func newPublicTLSConfig(certificate *pki.CertificateReloader, isCongested func() bool) *tls.Config {
	// WebSockets need HTTP/1.1.
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: certificate.GetCertificate, NextProtos: []string{"http/1.1"}}
	// A client keeps its connection for a lesson, so no session is resumed. The tickets are those of reconnectionTickets.
	tlsConfig.WrapSession = func(state tls.ConnectionState, _ *tls.SessionState) ([]byte, error) {
		return []byte(ticketPrefix + computeTicket(&state)), nil
	}
	tlsConfig.UnwrapSession = func([]byte, tls.ConnectionState) (*tls.SessionState, error) { return nil, nil }
	// A message is useless until it is complete, and each small record would cost a system call.
	tlsConfig.DynamicRecordSizingDisabled = true
	classicalConfig := tlsConfig.Clone()
	classicalConfig.CurvePreferences = []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP384}
	tlsConfig.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		if isCongested() {
			return classicalConfig, nil
		}
		return tlsConfig, nil
	}
	return tlsConfig
}

func newPublicServer(handler http.Handler, logger *slog.Logger, errorCounter prometheus.Counter, maxIdleCount int) *http.Server {
	return &http.Server{
		Handler:        handler,
		ReadTimeout:    requestTimeout,
		WriteTimeout:   admin.ResponseTimeout,
		IdleTimeout:    idleTimeout,
		ConnState:      newIdleConnections(maxIdleCount).trackState,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       log.New(serverErrorWriter{logger, errorCounter}, "", 0),
	}
}

// addressPattern matches the ip:port of a client in a message of net/http.
var addressPattern = regexp.MustCompile(`(\d+(\.\d+){3}|\[[^\]]+\]):\d+`)

// serverErrorWriter counts the errors of net/http. It logs those that no client can cause, without addresses.
type serverErrorWriter struct {
	logger  *slog.Logger
	counter prometheus.Counter
}

func (w serverErrorWriter) Write(message []byte) (int, error) {
	w.counter.Inc()
	if !bytes.Contains(message, []byte("TLS handshake error")) {
		w.logger.Warn("HTTP server error", "error", addressPattern.ReplaceAllString(string(message), "ADDRESS"))
	}
	return len(message), nil
}
