package promisecheck

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
)

const (
	webhookSecret = "a webhook secret of at least 32 bytes"
	// courseCount exceeds the number of shards, so that most have a course.
	courseCount = 4
	// httpTimeout exceeds every timeout of a gateway that runs.
	httpTimeout = 15 * time.Second
)

type object = map[string]any

// webhookEvent has the fields of an event that the checks use.
type webhookEvent struct {
	ID, Kind, Name, Action string
	MeetingID              string `json:"meeting_id"`
	ParticipantID          string `json:"participant_id"`
	EndReason              string `json:"end_reason"`
	RecordingID            string `json:"recording_id"`
}

// portal is a school's server. It drives the feature workload, and serves the webhook and the transcriptions.
type portal struct {
	featureRecord
	cluster       *testCluster
	apiToken      string
	stopLoops     context.CancelFunc
	courses       []*course
	webhookEvents map[string]webhookEvent
	// finalChecks run after the loops have ended.
	finalChecks []func()
}

// newPortal also returns the function that adds its servers to a cluster file.
func (r *run) newPortal() (*portal, func(*config.Cluster)) {
	p := &portal{webhookEvents: map[string]webhookEvent{}}
	p.counts, p.violations, p.sessionContext = map[string]int{}, map[string][]string{}, r.t.Context()
	p.loopContext, p.stopLoops = context.WithCancel(r.t.Context())
	routes := http.NewServeMux()
	routes.HandleFunc("/webhook", p.handleWebhook)
	// The transcription of an utterance is the content of its file.
	routes.HandleFunc("/transcriptions", func(writer http.ResponseWriter, request *http.Request) {
		if file, _, err := request.FormFile("file"); err == nil {
			content, _ := io.ReadAll(file)
			_ = json.NewEncoder(writer).Encode(object{"text": string(content)})
		}
	})
	server, secretPath := httptest.NewServer(routes), filepath.Join(r.t.TempDir(), "webhook.secret")
	r.t.Cleanup(server.Close)
	require.NoError(r.t, os.WriteFile(secretPath, []byte(webhookSecret), 0o600))
	return p, func(c *config.Cluster) {
		c.Gateway.WebhookURL, c.Gateway.WebhookSecretFile, c.Transcription.URL = server.URL+"/webhook", secretPath, server.URL+"/transcriptions"
	}
}

// handleWebhook fails one request in ten, without keeping its events.
func (p *portal) handleWebhook(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil || rand.N(10) == 0 {
		writer.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	timestamp, signature, _ := strings.Cut(strings.TrimPrefix(request.Header.Get("Galemeet-Signature"), "t="), ",v1=")
	mac := hmac.New(sha256.New, []byte(webhookSecret))
	_, _ = fmt.Fprintf(mac, "%s.%s", timestamp, body)
	var batch struct{ Events []webhookEvent }
	p.require(json.Unmarshal(body, &batch) == nil && signature == fmt.Sprintf("%x", mac.Sum(nil)), "webhook signature", "body %.200s has signature %q", body, signature)
	p.runLocked(func() {
		for _, event := range batch.Events {
			if known, isKnown := p.webhookEvents[event.ID]; isKnown {
				p.requireLocked(known == event, "repeated webhook event", "got %+v after %+v", event, known)
			}
			p.webhookEvents[event.ID] = event
		}
	})
}

func (r *run) startFeatures(p *portal) {
	var err error
	p.cluster = r.testCluster
	p.apiToken, err = r.keyring.IssueAPIToken(auth.Caller{ID: "portal", Scopes: []auth.Scope{auth.ScopeMeetings}}, time.Now().Add(24*time.Hour))
	require.NoError(r.t, err)
	for number := range courseCount {
		p.courses = append(p.courses, p.startCourse(r, number))
		p.startScheduleLoop(fmt.Sprintf("planned-%d", number))
	}
	r.startPlatform(p)
}

// finishFeatures ends the loops, and compares what the cluster has stored with the record.
func (r *run) finishFeatures(p *portal) {
	p.stopLoops()
	p.loops.Wait()
	for _, runCheck := range p.finalChecks {
		runCheck()
	}
}

func (p *portal) pickGatewayURL() string {
	urls := p.cluster.GetGatewayURLs("")
	return urls[rand.N(len(urls))]
}

// sendHTTP returns the status code 0 if there is no complete response.
func (p *portal) sendHTTP(httpClient *http.Client, method, url string, header http.Header, body []byte) (statusCode int, content []byte) {
	ctx, cancel := context.WithTimeout(p.sessionContext, httpTimeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body)) // The method and the URL are valid.
	request.Header = header
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if content, err = io.ReadAll(response.Body); err != nil {
		return 0, nil
	}
	return response.StatusCode, content
}

// callAPI sends one request to a random gateway.
func (p *portal) callAPI(method, path string, body any) (statusCode int, content []byte) {
	var encoded []byte
	if body != nil {
		encoded, _ = json.Marshal(body) // The bodies are encodable.
	}
	statusCode, content = p.sendHTTP(p.cluster.httpClient, method, p.pickGatewayURL()+path, http.Header{"Authorization": {"Bearer " + p.apiToken}}, encoded)
	// Each request is valid, and names a resource that exists. Only a caption's speaker can be in another room.
	isExpected := slices.Contains([]int{0, http.StatusOK, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, statusCode)
	p.require(isExpected, "API status", "%s %s %s has status %d: %s", method, path, encoded, statusCode, content)
	return statusCode, content
}

func (p *portal) writeAPI(method, path string, body any) outcome {
	switch statusCode, _ := p.callAPI(method, path, body); statusCode {
	case http.StatusOK:
		return outcomeApplied
	case 0, http.StatusGatewayTimeout:
		return outcomeUnknown
	default:
		return outcomeRefused
	}
}

// callUntilSuccess returns the first response with status 200, and decodes it into result unless that is nil.
func (p *portal) callUntilSuccess(method, path string, body, result any) (content []byte) {
	p.waitUntil(method+" "+path+" succeeds", func() bool {
		var statusCode int
		statusCode, content = p.callAPI(method, path, body)
		return statusCode == http.StatusOK && (result == nil || json.Unmarshal(content, result) == nil)
	})
	return content
}

func (p *portal) createSchedule(meetingID string, startTime time.Time, policy object) (lessonID int64) {
	var stored struct {
		LessonID int64 `json:"lesson_id"`
	}
	p.callUntilSuccess(http.MethodPut, "/v1/schedules/"+meetingID, object{"start_time": startTime, "declared_size": 10, "zone": "north", "policy": policy}, &stored)
	return stored.LessonID
}

// startScheduleLoop uses a lesson's title as a register. Each write also moves the lesson, which must keep its ID and policy.
func (p *portal) startScheduleLoop(meetingID string) {
	startTime := time.Now().Add(24 * time.Hour)
	path := fmt.Sprintf("/v1/schedules/%s/%d", meetingID, p.createSchedule(meetingID, startTime, object{"mute_all": true}))
	var titles writeLog
	p.startLoop(500*time.Millisecond, func(iteration int) {
		title := fmt.Sprint("title-", iteration)
		p.recordOperation("schedule", title, func(write *operation) { titles = append(titles, write) }, func() outcome {
			// A schedule's request with status 503 may have been applied.
			if p.writeAPI(http.MethodPatch, path, object{"title": title, "start_time": startTime.Add(time.Duration(iteration) * time.Second)}) == outcomeApplied {
				return outcomeApplied
			}
			return outcomeUnknown
		})
	})
	p.startLoop(200*time.Millisecond, func(int) {
		var stored struct {
			Title  string
			Policy signaling.LessonPolicy
		}
		readTime := readClock()
		if statusCode, content := p.callAPI(http.MethodGet, path, nil); statusCode == http.StatusOK && json.Unmarshal(content, &stored) == nil {
			p.runLocked(func() {
				expected := titles.listPossibleValues(readTime, readClock())
				p.requireLocked(slices.Contains(expected, stored.Title) && stored.Policy.MuteAll, "schedule read", "%s is %s, expected a title of %q and mute_all", path, content, expected)
			})
		}
	})
}
