// Package connectiontest serves the requests of the page on which a school's administrator tests a network.
package connectiontest

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
)

const (
	// Pattern matches the handler's requests.
	Pattern = "POST /connection-test/"
	// MeetingID is that of the token in a test link. Each run joins a new meeting with this prefix.
	MeetingID = "connection-test"

	runLifetime      = 5 * time.Minute
	directoryTimeout = 3 * time.Second
	maxTransferBytes = 4 << 20
	// These limits of one gateway protect its lessons from a leaked link.
	maxRunsPerSecond, maxRunBurst = 1, 20
	maxTransferBytesPerSecond     = 125_000_000
)

// Services is what the handler needs of its gateway.
type Services struct {
	Keyring     *auth.Keyring
	VerifyToken func(token string) (auth.Claims, *signaling.Error)
	// ListGatewayURLs returns the base URLs of all gateways.
	ListGatewayURLs func() []string
	Directory       clusterpb.MediaDirectoryClient
	TURNServers     []config.TURNServer
}

// Run is the response to POST /connection-test/start.
type Run struct {
	// Token admits a viewer to a meeting of its own.
	Token string         `json:"token"`
	Rules []FirewallRule `json:"rules"`
	// DownTURNURLs has the cluster's own TURN servers that do not report to the leader. Rules omits them.
	DownTURNURLs []string `json:"down_turn_urls,omitempty"`
	// UnreachableTURNURLs needs the parameter probe_turn. It has the external servers that do not answer the gateway,
	// which may be down, or blocked by the gateway's own firewall.
	UnreachableTURNURLs []string `json:"unreachable_turn_urls,omitempty"`
}

// FirewallRule lists the destinations of one role that have the same ports.
type FirewallRule struct {
	// Purpose is "gateway", "udp", "tcp" or "turn".
	Purpose string `json:"purpose"`
	// Ports is one port, or a range such as 10000-10015.
	Ports string   `json:"ports"`
	Hosts []string `json:"hosts"`
}

type handler struct {
	Services
	runLimiter, transferLimiter *rate.Limiter
}

// getRandomPayload is incompressible, so that no proxy inflates a measured rate.
var getRandomPayload = sync.OnceValue(func() []byte {
	payload := make([]byte, maxTransferBytes)
	rand.Read(payload)
	return payload
})

// IssueLinkToken returns the token of a test link.
func IssueLinkToken(keyring *auth.Keyring, expiresAt time.Time) (string, error) {
	return issueViewerToken(keyring, MeetingID, expiresAt)
}

func issueViewerToken(keyring *auth.Keyring, meetingID string, expiresAt time.Time) (string, error) {
	return keyring.IssueToken(auth.Claims{MeetingID: meetingID, ParticipantID: MeetingID, Role: signaling.RoleViewer, DeclaredSize: 1, ExpiresAt: expiresAt})
}

// NewHandler serves Pattern. Every request needs a bearer token for MeetingID.
func NewHandler(services Services) http.Handler {
	h := &handler{services, rate.NewLimiter(maxRunsPerSecond, maxRunBurst), rate.NewLimiter(maxTransferBytesPerSecond, 2*maxTransferBytes)}
	mux := http.NewServeMux()
	mux.HandleFunc(Pattern+"start", h.startRun)
	mux.HandleFunc(Pattern+"transfer", h.transferBytes)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", "no-store")
		switch claims, refusal := h.VerifyToken(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer ")); {
		case refusal != nil && refusal.Code == signaling.CodeUnavailable:
			http.Error(writer, refusal.Message, http.StatusServiceUnavailable)
		case refusal != nil:
			http.Error(writer, refusal.Message, http.StatusForbidden)
		case claims.MeetingID != MeetingID:
			http.Error(writer, "the token is not for the meeting "+MeetingID, http.StatusForbidden)
		default:
			mux.ServeHTTP(writer, request)
		}
	})
}

func (h *handler) startRun(writer http.ResponseWriter, request *http.Request) {
	if !h.runLimiter.Allow() {
		http.Error(writer, "too many connection tests", http.StatusTooManyRequests)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), directoryTimeout)
	defer cancel()
	directory, err := h.Directory.GetMediaDirectory(ctx, &clusterpb.GetMediaDirectoryRequest{})
	if err != nil || len(directory.GetForwarders()) == 0 {
		http.Error(writer, "the global leader lists no forwarder", http.StatusServiceUnavailable)
		return
	}
	token, err := issueViewerToken(h.Keyring, MeetingID+"."+rand.Text(), time.Now().Add(runLifetime))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	run := Run{Token: token}
	var turnServers []config.TURNServer
	for _, server := range h.TURNServers {
		if server.Name == "" || slices.ContainsFunc(directory.GetTurnServers(), func(load *clusterpb.TurnLoad) bool { return load.GetName() == server.Name }) {
			turnServers = append(turnServers, server)
		} else {
			run.DownTURNURLs = append(run.DownTURNURLs, server.URL)
		}
	}
	if request.URL.Query().Has("probe_turn") {
		run.UnreachableTURNURLs = listUnreachableExternalURLs(request.Context(), h.TURNServers)
	}
	run.Rules = buildRules(h.ListGatewayURLs(), directory.GetForwarders(), turnServers)
	writer.Header().Set("Content-Type", "application/json")
	// A failed write means that the client has gone.
	_ = json.NewEncoder(writer).Encode(run)
}

// transferBytes discards the request's body, and responds with as many bytes as the parameter download_bytes says.
func (h *handler) transferBytes(writer http.ResponseWriter, request *http.Request) {
	downloadBytes, err := strconv.Atoi(request.URL.Query().Get("download_bytes"))
	if err != nil || downloadBytes < 0 || downloadBytes > maxTransferBytes || request.ContentLength < 0 || request.ContentLength > maxTransferBytes {
		http.Error(writer, fmt.Sprintf("download_bytes and Content-Length must be 0 to %d", maxTransferBytes), http.StatusBadRequest)
		return
	}
	if h.transferLimiter.WaitN(request.Context(), downloadBytes+int(request.ContentLength)) != nil {
		return
	}
	if _, err := io.Copy(io.Discard, request.Body); err != nil {
		http.Error(writer, "cannot read the request body", http.StatusBadRequest)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	_, _ = writer.Write(getRandomPayload()[:downloadBytes])
}

func buildRules(gatewayURLs []string, forwarders []*clusterpb.MediaEndpoint, turnServers []config.TURNServer) (rules []FirewallRule) {
	addHosts := func(purpose, ports string, hosts ...string) {
		index := slices.IndexFunc(rules, func(rule FirewallRule) bool { return rule.Purpose == purpose && rule.Ports == ports })
		if index < 0 {
			index, rules = len(rules), append(rules, FirewallRule{Purpose: purpose, Ports: ports})
		}
		rules[index].Hosts = append(rules[index].Hosts, hosts...)
	}
	for _, rawURL := range gatewayURLs {
		if parsed, err := url.Parse(rawURL); err == nil {
			addHosts("gateway", cmp.Or(parsed.Port(), map[string]string{"http": "80", "https": "443"}[parsed.Scheme]), parsed.Hostname())
		}
	}
	for _, forwarder := range forwarders {
		if ports := forwarder.GetUdpPorts(); len(ports) == 1 {
			addHosts("udp", fmt.Sprint(ports[0]), forwarder.GetAddresses()...)
		} else if len(ports) > 1 {
			addHosts("udp", fmt.Sprintf("%d-%d", slices.Min(ports), slices.Max(ports)), forwarder.GetAddresses()...)
		}
	}
	for _, forwarder := range forwarders {
		addHosts("tcp", fmt.Sprint(forwarder.GetTcpPort()), forwarder.GetAddresses()...)
	}
	for _, server := range turnServers {
		if uri, err := server.ParseURL(); err == nil {
			addHosts("turn", fmt.Sprint(uri.Port), uri.Host)
		}
	}
	for index := range rules {
		rules[index].Hosts = slices.Compact(slices.Sorted(slices.Values(rules[index].Hosts)))
	}
	return rules
}
