package gateway_test

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
)

const ltiClaimPrefix = "https://purl.imsglobal.org/spec/lti/claim/"

// testPlatform is a school's LTI platform.
type testPlatform struct {
	testSchool
	issuer     string
	key        atomic.Pointer[jose.JSONWebKey]
	fetchCount atomic.Int64
}

func generateSigningKey(t testing.TB) *jose.JSONWebKey {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	return &jose.JSONWebKey{Key: key, KeyID: rand.Text()}
}

func (c *testCluster) startPlatform(t testing.TB, schoolName string) *testPlatform {
	p := &testPlatform{}
	p.key.Store(generateSigningKey(t))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		p.fetchCount.Add(1)
		_ = json.NewEncoder(writer).Encode(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{p.key.Load().Public()}})
	}))
	t.Cleanup(server.Close)
	p.issuer = server.URL
	p.testSchool = c.registerSchool(t, schoolName, "--lti-issuer", server.URL, "--lti-client-id", "tool", "--lti-deployment-ids", "0, 1",
		"--lti-authorization-url", server.URL, "--lti-key-set-url", server.URL)
	return p
}

// startLogin returns a client with the login's cookie, and the nonce.
func (p *testPlatform) startLogin(t testing.TB, gatewayIndex int) (*http.Client, string) {
	jar, _ := cookiejar.New(nil)
	browser := &http.Client{Transport: p.cluster.httpClient.Transport, Jar: jar, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := browser.PostForm(p.formatURL(gatewayIndex, "/lti/login"), url.Values{"iss": {p.issuer}, "login_hint": {"7"}})
	require.NoError(t, err)
	defer response.Body.Close()
	location, err := response.Location()
	require.NoError(t, err)
	// A deployment's gateways share one host name.
	for _, gatewayURL := range p.cluster.GetGatewayURLs("") {
		parsed, _ := url.Parse(gatewayURL)
		jar.SetCookies(parsed, response.Cookies())
	}
	return browser, location.Query().Get("nonce")
}

func (p *testPlatform) signLaunch(t testing.TB, key *jose.JSONWebKey, nonce string, changes jwt.MapClaims) url.Values {
	claims := jwt.MapClaims{
		"iss": p.issuer, "aud": "tool", "sub": "7", "nonce": nonce, "exp": time.Now().Add(time.Hour).Unix(), "given_name": "A.", "family_name": "Student",
		ltiClaimPrefix + "message_type": "LtiResourceLinkRequest", ltiClaimPrefix + "version": "1.3.0", ltiClaimPrefix + "deployment_id": "1",
		ltiClaimPrefix + "context": map[string]string{"id": "art"}, ltiClaimPrefix + "roles": []string{"http://purl.imsglobal.org/vocab/lis/v2/membership#Learner"},
	}
	maps.Copy(claims, changes)
	token := jwt.NewWithClaims(jwt.SigningMethodRS256, claims)
	token.Header["kid"] = key.KeyID
	signed, err := token.SignedString(key.Key)
	require.NoError(t, err)
	return url.Values{"id_token": {signed}}
}

func (p *testPlatform) fetchLaunchPage(t testing.TB, key *jose.JSONWebKey, changes jwt.MapClaims) string {
	browser, nonce := p.startLogin(t, 0)
	return fetchBody(t, browser, p.formatURL(1, "/lti/launch"), p.signLaunch(t, key, nonce, changes))
}

func TestServeLTIOnRealCluster(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1, Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 2}}})
	p, otherPlatform := c.startPlatform(t, "school-1"), c.startPlatform(t, "school-2")
	t.Run("CacheAndRotateKeys", p.testCacheAndRotateKeys)
	t.Run("AcceptNonceOnce", p.testAcceptNonceOnce)
	t.Run("SeparateDeployments", p.testSeparateDeployments)
	t.Run("RefuseInvalidLaunches", func(t *testing.T) { p.testRefuseInvalidLaunches(t, otherPlatform) })
}

func (p *testPlatform) testCacheAndRotateKeys(t *testing.T) {
	keyring, err := auth.LoadClusterKeyring(p.cluster.SecretsDirectory)
	require.NoError(t, err)
	for keyIndex := range 2 {
		p.key.Store(generateSigningKey(t))
		for range 3 {
			claims, err := keyring.VerifyToken(extractPageToken(t, p.fetchLaunchPage(t, p.key.Load(), nil)), time.Now())
			require.NoError(t, err)
			require.Equal(t, []any{"school-1.lti:art", "school-1.7", "A. Student", signaling.RoleStudent, true}, []any{claims.MeetingID, claims.ParticipantID, claims.Name, claims.Role, claims.Lobby})
		}
		require.EqualValues(t, keyIndex+1, p.fetchCount.Load())
	}
}

// requireMeeting repeats a launch until the gateways know its deployment.
func (p *testPlatform) requireMeeting(t *testing.T, deploymentID, courseID, expectedID string) {
	t.Helper()
	keyring, err := auth.LoadClusterKeyring(p.cluster.SecretsDirectory)
	require.NoError(t, err)
	changes := jwt.MapClaims{ltiClaimPrefix + "deployment_id": deploymentID, ltiClaimPrefix + "context": map[string]string{"id": courseID}}
	var page string
	require.Eventually(t, func() bool {
		page = p.fetchLaunchPage(t, p.key.Load(), changes)
		return !strings.Contains(page, "is not registered")
	}, stepTimeout, pollInterval)
	claims, err := keyring.VerifyToken(extractPageToken(t, page), time.Now())
	require.NoError(t, err)
	require.Equal(t, expectedID, claims.MeetingID)
}

func (p *testPlatform) testSeparateDeployments(t *testing.T) {
	for range 2 {
		p.requireMeeting(t, "1", "12", "school-1.lti:12")
		p.requireMeeting(t, "0", "12", "school-1.lti:0:12")
		p.requireMeeting(t, "0", "13", "school-1.lti:13")
	}
	// The platform's administrator adds the tool again, as deployment 5 instead of 1.
	p.cluster.runCommand(t, "school", "register", p.Name, "--lti-deployment-ids", "5,0")
	p.requireMeeting(t, "5", "13", "school-1.lti:5:13")
	p.requireMeeting(t, "0", "12", "school-1.lti:0:12")
	p.requireMeeting(t, "5", "12", "school-1.lti:12")
	p.cluster.runCommand(t, "school", "register", p.Name, "--lti-deployment-ids", "0,1,5")
	p.requireMeeting(t, "1", "12", "school-1.lti:1:12")

	// An earlier list of deployments returns, but not its owners.
	p.requireMeeting(t, "1", "14", "school-1.lti:14")
	p.cluster.runCommand(t, "school", "register", p.Name, "--lti-deployment-ids", "6")
	p.requireMeeting(t, "6", "14", "school-1.lti:14")
	p.cluster.runCommand(t, "school", "register", p.Name, "--lti-deployment-ids", "0,1,5")
	p.requireMeeting(t, "5", "14", "school-1.lti:14")
	p.requireMeeting(t, "1", "14", "school-1.lti:1:14")
}

func TestRestoreKeepsOwnersOfLTICourses(t *testing.T) {
	c := startCluster(t, localcluster.Options{
		Zones:     []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 2}},
		Configure: func(cluster *config.Cluster) { cluster.Lease.OutageDuration = 0 },
	})
	p, backupPath := c.startPlatform(t, "school-1"), filepath.Join(t.TempDir(), "backup")
	c.runCommand(t, "backup", backupPath)
	p.requireMeeting(t, "0", "12", "school-1.lti:12")
	p.requireMeeting(t, "1", "12", "school-1.lti:1:12")
	require.Contains(t, c.runCommand(t, "meeting", "audit", "school-1.lti:12"), "claim_course:0")

	localcluster.KillAll(c.Processes)
	target := c.SelectRole(pki.RoleGlobalController)[0]
	c.runCommand(t, "restore", backupPath, "--name", target.Name, "--data-directory", target.DataDirectory, "--keep-api-tokens")
	startAndWait(t, c.Processes...)
	p.waitForMessageKey(t, "")
	p.requireMeeting(t, "1", "12", "school-1.lti:1:12")
	p.requireMeeting(t, "0", "12", "school-1.lti:12")
}

func (p *testPlatform) testAcceptNonceOnce(t *testing.T) {
	browser, nonce := p.startLogin(t, 0)
	form, pages := p.signLaunch(t, p.key.Load(), nonce, nil), make([]string, 20)
	browser.Jar = readOnlyJar{browser.Jar}
	var launches sync.WaitGroup
	for index := range pages {
		launches.Go(func() { pages[index] = fetchBody(t, browser, p.formatURL(index%2, "/lti/launch"), form) })
	}
	launches.Wait()
	require.Len(t, pageTokenPattern.FindAllString(strings.Join(pages, ""), -1), 1)
	require.Equal(t, len(pages)-1, strings.Count(strings.Join(pages, ""), "has already been used"))
}

type readOnlyJar struct{ http.CookieJar }

func (readOnlyJar) SetCookies(*url.URL, []*http.Cookie) {}

func (p *testPlatform) testRefuseInvalidLaunches(t *testing.T, otherPlatform *testPlatform) {
	_, otherNonce := otherPlatform.startLogin(t, 0)
	for expectedMessage, changes := range map[string]jwt.MapClaims{
		"token is expired":               {"exp": time.Now().Add(-time.Minute).Unix()},
		"issued by a different provider": {"iss": otherPlatform.issuer},
		"expected audience":              {"aud": "other"},
		"azp is":                         {"aud": []string{"tool", "other"}},
		"was not issued for this school": {"nonce": otherNonce},
		"is anonymous":                   {"sub": nil},
		"the LTI version is":             {ltiClaimPrefix + "version": "1.1"},
		`deployment_id "2" is not`:       {ltiClaimPrefix + "deployment_id": "2"},
		"message_type is":                {ltiClaimPrefix + "message_type": "LtiStartProctoring"},
		"needs deep_link_return_url":     {ltiClaimPrefix + "message_type": "LtiDeepLinkingRequest"},
		"names no course":                {ltiClaimPrefix + "context": nil},
		"has no role in this course":     {ltiClaimPrefix + "roles": nil},
	} {
		require.Contains(t, p.fetchLaunchPage(t, p.key.Load(), changes), expectedMessage)
	}
	require.Contains(t, p.fetchLaunchPage(t, otherPlatform.key.Load(), nil), "failed to verify signature")
	_, nonce := p.startLogin(t, 0)
	require.Contains(t, fetchBody(t, p.cluster.httpClient, p.formatURL(0, "/lti/launch"), p.signLaunch(t, p.key.Load(), nonce, nil)), "another browser")
	require.Contains(t, fetchBody(t, p.cluster.httpClient, p.formatURL(0, "/lti/login"), url.Values{"iss": {otherPlatform.issuer}}), "is not registered")

	p.cluster.runCommand(t, "school", "revoke", p.Name, "--all")
	p.waitForMessageKey(t, "checksumError")
	require.Contains(t, fetchBody(t, p.cluster.httpClient, p.formatURL(0, "/lti/login"), url.Values{"iss": {p.issuer}}), "was revoked")
}
