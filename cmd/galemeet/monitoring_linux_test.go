package main

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// Every personal value of the test contains personalMarker, apart from tokens and addresses.
const (
	personalMarker   = "quillfeather"
	signalingAddress = "127.200.9.9"
	// mediaAddress is the source address that the kernel gives a wildcard socket on loopback.
	mediaAddress = "127.0.0.1"
	// tokenPrefix starts every JSON Web Token.
	tokenPrefix = "eyJ"
)

func TestMonitorRealCluster(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{
		Zones:          []localcluster.Zone{{Name: "north", ForwarderCount: 2, GatewayCount: 2, RecorderCount: 1, TURNCount: 1}},
		Configure:      func(c *config.Cluster) { c.Lease.NodeDuration = 1500 * time.Millisecond },
		ExtraArguments: func(*localcluster.Process) []string { return []string{"--log-level", "debug"} },
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	student := runLessonWithFailures(ctx, t, cluster)
	metrics := scrapeMetrics(ctx, t, cluster.Processes)

	t.Run("AlertsAndDocumentationNameExportedMetrics", func(t *testing.T) {
		for _, path := range []string{"../../deploy/prometheus/alerts.yml", "../../docs/monitoring.md"} {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			names := regexp.MustCompile(`galemeet_\w+`).FindAllString(string(content), -1)
			require.NotEmpty(t, names)
			for _, name := range names {
				require.True(t, strings.Contains(metrics, "# TYPE "+strings.TrimSuffix(name, "_bucket")+" "), "%s names %s, which no node exports", path, name)
			}
		}
	})

	t.Run("CertificateMetricsHaveTheExpiryTime", func(t *testing.T) {
		for _, name := range []string{"galemeet_certificate", "galemeet_public_certificate"} {
			samples := regexp.MustCompile(`(?m)^`+name+`_expiry_timestamp_seconds (.+)$`).FindAllStringSubmatch(metrics, -1)
			require.NotEmpty(t, samples, name)
			for _, sample := range samples {
				unixSeconds, err := strconv.ParseFloat(sample[1], 64)
				require.NoError(t, err)
				require.WithinDuration(t, time.Now().AddDate(2, 0, 0), time.Unix(int64(unixSeconds), 0), 48*time.Hour, name)
			}
		}
	})

	t.Run("StatusShowsVersions", func(t *testing.T) {
		version := regexp.MustCompile(`galemeet_build_info\{version="(.+)"\} 1`).FindStringSubmatch(metrics)[1]
		output, err := executeCommand(t, "status --nodes --config "+cluster.ConfigPath)
		require.NoError(t, err)
		require.Equal(t, 4, strings.Count(output, " "+version+"\n"), output)
	})

	t.Run("StatusShowsTURNServer", func(t *testing.T) {
		waitForStatus := func(pattern string) {
			require.EventuallyWithT(t, func(collector *assert.CollectT) {
				output, _ := executeCommand(t, "status --config "+cluster.ConfigPath)
				assert.Regexp(collector, pattern, output)
			}, time.Minute, 100*time.Millisecond)
		}
		waitForStatus(`north-turn-1 +north +ready +0 of \d+ +turns:`)
		require.True(t, cluster.Find("north-turn-1").Terminate(time.Minute))
		waitForStatus(`(?s)north-turn-1 +north +down .*PROBLEMS.*north-turn-1: the TURN server does not report`)
	})

	t.Run("LossOfAllGatewaysAndForwardersMeetsTheirAlerts", func(t *testing.T) {
		// The failovers make the remaining nodes log errors about this member's connections.
		for _, forwarder := range cluster.SelectRole(pki.RoleForwarder) {
			forwarder.Kill()
		}
		cluster.SelectRole(pki.RoleGateway)[0].Kill()
		require.NoError(t, student.Leave(ctx))
		cluster.SelectRole(pki.RoleGateway)[1].Kill()
		expected := regexp.MustCompile(`(?ms)^galemeet_global_gateways 0$.*^galemeet_global_zone_forwarders\{zone="north"\} 0$.*^galemeet_global_zone_running\{zone="north"\} 1$`)
		for !expected.MatchString(scrapeMetrics(ctx, t, cluster.SelectRole(pki.RoleGlobalController))) {
			time.Sleep(100 * time.Millisecond)
		}
	})

	t.Run("LogsAndMetricsHoldNoPersonalData", func(t *testing.T) {
		cluster.Stop()
		outputs := map[string]string{"metrics": metrics}
		for _, process := range cluster.Processes {
			content, err := os.ReadFile(process.LogPath)
			require.NoError(t, err)
			require.NotEmpty(t, content, process.Name)
			outputs[process.Name] = string(content)
		}
		personalData := regexp.MustCompile(`(?im)^.*(` + personalMarker + `|\b` + tokenPrefix + `|\b(` + signalingAddress + `|` + mediaAddress + `)\b).*$`)
		for name, output := range outputs {
			require.Empty(t, personalData.FindString(output), "personal data in the output of %s", name)
		}
	})
}

// runLessonWithFailures sends personal data in valid and in invalid requests, and returns a connected member.
func runLessonWithFailures(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) *client.Client {
	t.Helper()
	keyring, err := auth.LoadClusterKeyring(cluster.SecretsDirectory)
	require.NoError(t, err)
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(signalingAddress)}}
	newHTTPClient := func(tlsConfig *tls.Config) *http.Client {
		return &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	}
	join := func(role signaling.Role, lifetime time.Duration) (*client.Client, error) {
		token, err := keyring.IssueToken(auth.Claims{
			ParticipantID: personalMarker + "-" + string(role), Name: "Ada " + personalMarker, MeetingID: "biology", Role: role, ExpiresAt: time.Now().Add(lifetime),
		})
		require.NoError(t, err)
		member, err := client.Join(ctx, client.Config{GatewayURLs: cluster.GetGatewayURLs(""), Token: token, SlotLayers: []uint32{2}}, newHTTPClient(&tls.Config{RootCAs: cluster.RootCAs}))
		if err == nil {
			t.Cleanup(member.Close)
		}
		return member, err
	}
	teacher, err := join(signaling.RoleTeacher, time.Hour)
	require.NoError(t, err)
	student, err := join(signaling.RoleStudent, time.Hour)
	require.NoError(t, err)
	_, err = join(signaling.RoleViewer, time.Hour)
	require.NoError(t, err)
	require.NoError(t, student.SendChat(ctx, "My surname is "+personalMarker))
	removal := signaling.Moderate{Action: signaling.ActionRemove, ParticipantID: personalMarker + "-viewer"}
	require.Error(t, student.Moderate(ctx, removal))
	require.NoError(t, teacher.Moderate(ctx, removal))
	_, err = join(signaling.RoleViewer, -time.Hour)
	require.Error(t, err)

	// A client that does not trust the certificate aborts the TLS handshake.
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, cluster.GetGatewayURLs("")[0]+"/"+personalMarker, nil)
	require.NoError(t, err)
	_, err = newHTTPClient(nil).Do(request) //nolint:bodyclose // The request fails before any response.
	require.Error(t, err)
	return student
}

// scrapeMetrics returns the concatenated metrics of processes, and checks their health endpoints.
func scrapeMetrics(ctx context.Context, t *testing.T, processes []*localcluster.Process) string {
	t.Helper()
	httpClient := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	var metrics strings.Builder
	for _, process := range processes {
		for _, path := range []string{"/healthz", "/metrics"} {
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+process.MetricsAddress+path, nil)
			require.NoError(t, err)
			response, err := httpClient.Do(request)
			require.NoError(t, err)
			_, err = io.Copy(&metrics, response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			require.Equal(t, http.StatusOK, response.StatusCode, "%s of %s", path, process.Name)
		}
	}
	return metrics.String()
}
