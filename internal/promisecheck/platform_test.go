package promisecheck

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/client"
)

const (
	schoolPath     = "/schools/school-1"
	ltiClaimPrefix = "https://purl.imsglobal.org/spec/lti/claim/"
)

var pageTokenPattern = regexp.MustCompile(`name="galemeet-token" content="([^"]+)"`)

// platform is a learning platform that uses the BigBlueButton API and LTI.
type platform struct {
	*portal
	secret, issuer string
	key            *rsa.PrivateKey
	launches       []*launch
}

type launch struct {
	header       http.Header
	form         []byte
	successCount int
}

type bigBlueButtonResponse struct {
	ReturnCode string   `xml:"returncode"`
	MessageKey string   `xml:"messageKey"`
	CreateTime int64    `xml:"createTime"`
	UserIDs    []string `xml:"attendees>attendee>userID"`
}

func (r *run) startPlatform(owner *portal) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(r.t, err)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: key.Public(), KeyID: "1"}}})
	}))
	r.t.Cleanup(server.Close)
	var school struct{ Secret string }
	require.NoError(r.t, json.Unmarshal(r.runCommand("school", "--json", "register", "school-1", "--link", owner.pickGatewayURL(), "--zone", "north",
		"--lti-issuer", server.URL, "--lti-client-id", "tool", "--lti-deployment-ids", "1", "--lti-authorization-url", server.URL, "--lti-key-set-url", server.URL), &school))
	p := &platform{portal: owner, secret: school.Secret, issuer: server.URL, key: key}
	// Each gateway learns of the school with its next read of the store.
	time.Sleep(3 * time.Second)
	p.startLoop(time.Second, p.runBigBlueButtonMeeting)
	p.startLoop(time.Second, p.runLaunch)
}

func (p *platform) fetchSigned(callName, query string) (statusCode int, content []byte) {
	signedURL := fmt.Sprintf("%s%s/bigbluebutton/api/%s?%s&checksum=%x", p.pickGatewayURL(), schoolPath, callName, query, sha256.Sum256([]byte(callName+query+p.secret)))
	return p.sendHTTP(p.cluster.httpClient, http.MethodGet, signedURL, http.Header{}, nil)
}

// callUntilAnswered repeats a call until it gets an answer on which a platform acts.
func (p *platform) callUntilAnswered(callName, query string) (response bigBlueButtonResponse) {
	p.waitUntil("BigBlueButton answers "+callName+"?"+query, func() bool {
		_, content := p.fetchSigned(callName, query)
		response = bigBlueButtonResponse{}
		return xml.Unmarshal(content, &response) == nil && response.ReturnCode != "" && response.MessageKey != "internalError"
	})
	return response
}

func (p *platform) runBigBlueButtonMeeting(iteration int) {
	selector := fmt.Sprint("meetingID=meeting-", iteration)
	created := p.callUntilAnswered("create", selector+"&name=Art")
	repeated := p.callUntilAnswered("create", selector+"&name=Art")
	p.require(created.ReturnCode == "SUCCESS" && repeated.CreateTime == created.CreateTime, "BigBlueButton create", "%s: got %+v and then %+v", selector, created, repeated)
	var match [][]byte
	if !p.waitUntil("BigBlueButton serves the join page of "+selector, func() bool {
		statusCode, page := p.fetchSigned("join", fmt.Sprintf("%s&fullName=A&userID=7&role=VIEWER&createTime=%d", selector, created.CreateTime))
		match = pageTokenPattern.FindSubmatch(page)
		p.require(match != nil || statusCode == 0 || statusCode >= 500, "BigBlueButton join", "%s has status %d: %.600s", selector, statusCode, page)
		return match != nil
	}) {
		return
	}
	member, err := p.joinMeeting(client.Config{Token: string(match[1]), DisableMedia: true})
	if err != nil {
		// The page's token is valid only for a minute.
		p.require(hasErrorCode(err, "token_expired"), "BigBlueButton join", "%s: %v", selector, err)
		return
	}
	defer member.Close()
	info := p.callUntilAnswered("getMeetingInfo", selector)
	p.require(info.CreateTime == created.CreateTime && slices.Equal(info.UserIDs, []string{"7"}), "BigBlueButton attendees", "%s is %+v, expected user 7", selector, info)
	ended := p.callUntilAnswered("end", selector)
	info = p.callUntilAnswered("getMeetingInfo", selector)
	p.require(info.MessageKey == "notFound", "BigBlueButton end", "%s is %+v after the answer %+v to its end", selector, info, ended)
	cause := p.waitForClose(member)
	p.require(hasErrorCode(cause, "meeting_ended"), "BigBlueButton member after the end", "the member of %s got %v", selector, cause)
}

// runLaunch posts a new launch twice at once, and an earlier one again.
func (p *platform) runLaunch(iteration int) {
	browser := &http.Client{Transport: p.cluster.httpClient.Transport, Timeout: httpTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := browser.PostForm(p.pickGatewayURL()+schoolPath+"/lti/login", url.Values{"iss": {p.issuer}, "login_hint": {"7"}})
	if err != nil {
		return
	}
	defer response.Body.Close()
	location, err := response.Location()
	if p.require(err == nil || response.StatusCode >= 500, "LTI login", "status %d, expected a redirect", response.StatusCode); err != nil {
		return
	}
	token := jwt.NewWithClaims(jwt.SigningMethodRS256, jwt.MapClaims{
		"iss": p.issuer, "aud": "tool", "sub": fmt.Sprint(iteration), "nonce": location.Query().Get("nonce"), "exp": time.Now().Add(time.Hour).Unix(),
		ltiClaimPrefix + "message_type": "LtiResourceLinkRequest", ltiClaimPrefix + "version": "1.3.0", ltiClaimPrefix + "deployment_id": "1",
		ltiClaimPrefix + "context": object{"id": "art"}, ltiClaimPrefix + "roles": []string{"Learner"},
	})
	token.Header["kid"] = "1"
	signedToken, _ := token.SignedString(p.key) // The key and the claims are valid.
	var cookies []string
	for _, cookie := range response.Cookies() {
		cookies = append(cookies, cookie.Name+"="+cookie.Value)
	}
	started := &launch{
		header: http.Header{"Content-Type": {"application/x-www-form-urlencoded"}, "Cookie": {strings.Join(cookies, "; ")}},
		form:   []byte(url.Values{"id_token": {signedToken}}.Encode()),
	}
	p.launches = append(p.launches, started)
	var posts sync.WaitGroup
	for _, posted := range []*launch{started, started, p.launches[max(0, len(p.launches)-1-iteration%30)]} {
		posts.Go(func() {
			if _, page := p.sendHTTP(browser, http.MethodPost, p.pickGatewayURL()+schoolPath+"/lti/launch", posted.header.Clone(), posted.form); pageTokenPattern.Match(page) {
				p.runLocked(func() {
					posted.successCount++
					p.requireLocked(posted.successCount == 1, "LTI launch works once", "a launch has succeeded %d times", posted.successCount)
				})
			}
		})
	}
	posts.Wait()
}
