package browser

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/loadtest/generator"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/web"
	benchpage "github.com/galewood-learning/galemeet/web/bench"
)

// participant is one browser, with the HTTP server that is both its page's origin and its proxy.
type participant struct {
	pool *Pool
	// publisherIndex equals index for a publisher.
	index, publisherIndex int
	// member has the meeting, the link and the source address that the browser copies.
	member   *scenario.Participant
	joinTime time.Duration

	link     *generator.ExternalLink
	relay    *relay
	server   *http.Server
	chromium *chromium
	// loaded is closed when the page asks to join.
	loaded     chan struct{}
	markLoaded func()
	cancel     context.CancelFunc
}

func startParticipant(pool *Pool, index, publisherIndex int, member *scenario.Participant, joinTime time.Duration) (*participant, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &participant{
		pool: pool, index: index, publisherIndex: publisherIndex, member: member, joinTime: joinTime,
		link: generator.NewExternalLink(member, pool.readClock), loaded: make(chan struct{}),
	}
	origin := "http://" + listener.Addr().String()
	if p.chromium, err = startChromium(origin+"/bench/", origin, filepath.Join(pool.options.LogDirectory, getIdentity(index)+".log")); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	p.cancel, p.markLoaded = cancel, sync.OnceFunc(func() { close(p.loaded) })
	p.relay = newRelay(ctx, p.link, p.getSourceAddress(), pool.options.NodeNames)
	routes := http.NewServeMux()
	routes.Handle("GET /client/", web.NewHandler())
	routes.Handle("GET /bench/", http.StripPrefix("/bench/", http.FileServerFS(benchpage.Files)))
	routes.HandleFunc("GET /bench/join", p.handleJoin)
	routes.HandleFunc("POST /bench/answer", p.handleAnswer)
	routes.HandleFunc("POST /bench/report", p.handleReport)
	p.server = &http.Server{
		BaseContext: func(net.Listener) context.Context { return ctx }, ReadHeaderTimeout: startTimeout,
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodConnect {
				p.handleConnect(writer, request)
			} else {
				routes.ServeHTTP(writer, request)
			}
		}),
	}
	go func() { _ = p.server.Serve(listener) }() // It returns when stop closes the server.
	return p, nil
}

func (p *participant) stop() {
	p.chromium.stop()
	p.cancel()
	_ = p.server.Close()
}

func getIdentity(index int) string { return history.BrowserIDPrefix + strconv.Itoa(index) }

// getSourceAddress returns an address of the member's provider, or none where only 127.0.0.1 is local.
func (p *participant) getSourceAddress() netip.Addr {
	if p.pool.options.Settings.UsesSharedSockets() {
		return p.member.GetAddress(0)
	}
	return netip.Addr{}
}

// handleJoin answers at the time of the join.
func (p *participant) handleJoin(writer http.ResponseWriter, request *http.Request) {
	p.markLoaded()
	select {
	case <-p.pool.started:
	case <-request.Context().Done():
		return
	}
	if !clock.Sleep(request.Context(), p.joinTime-p.pool.readClock()) {
		return
	}
	options, meeting := &p.pool.options, p.member.Meeting
	token, err := options.Keyring.IssueToken(auth.Claims{
		ParticipantID: getIdentity(p.index), MeetingID: meeting.ID, Name: getIdentity(p.index), Role: signaling.RoleStudent,
		ExpiresAt: time.Now().Add(options.Plan.Scenario.Duration + time.Hour), DeclaredSize: uint32(meeting.Group.DeclaredSize),
	})
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	response := map[string]any{"token": token, "gateway_urls": options.Settings.OrderGatewayURLs(meeting.OriginZone, p.index)}
	if p.index != p.publisherIndex {
		response["publisher_id"] = getIdentity(p.publisherIndex)
	}
	_ = json.NewEncoder(writer).Encode(response) // A browser that has ended is reported by its exit.
}

func (p *participant) handleAnswer(writer http.ResponseWriter, request *http.Request) {
	answer, err := io.ReadAll(request.Body)
	if err == nil {
		answer, err = p.relay.replaceCandidates(answer)
	}
	if err != nil {
		p.pool.options.Writer.WriteRun(&history.HarnessError{At: p.pool.readClock(), Message: getIdentity(p.index) + ": " + err.Error()})
	}
	_, _ = writer.Write(answer)
}

func (p *participant) handleReport(writer http.ResponseWriter, request *http.Request) {
	var report struct {
		PictureTimesMs       []float64 `json:"picture_times_ms"`
		AudioOffsetsMs       []float64 `json:"audio_offsets_ms"`
		SampleCount          int       `json:"sample_count"`
		ConcealedSampleCount int       `json:"concealed_sample_count"`
	}
	if err := json.NewDecoder(request.Body).Decode(&report); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	sample := history.BrowserSample{
		At: p.pool.readClock(), JoinTime: p.joinTime, Index: p.index, PublisherIndex: p.publisherIndex, Participant: p.member.Index,
		Forwarder: p.relay.getForwarder(), UplinkDatagramCount: int(p.relay.uplinkDatagramCount.Swap(0)),
		AudioSampleCount: report.SampleCount, ConcealedSampleCount: report.ConcealedSampleCount,
	}
	for _, unixMs := range report.PictureTimesMs {
		sample.PictureTimes = append(sample.PictureTimes, time.UnixMicro(int64(unixMs*1000)).Sub(p.pool.start))
	}
	for _, offsetMs := range report.AudioOffsetsMs {
		sample.AudioOffsets = append(sample.AudioOffsets, time.Duration(offsetMs*float64(time.Millisecond)))
	}
	p.pool.options.Writer.WriteRun(&sample)
}

// handleConnect carries a TCP connection to a server of the cluster through the emulated link.
func (p *participant) handleConnect(writer http.ResponseWriter, request *http.Request) {
	destination, err := netip.ParseAddrPort(request.Host)
	if err != nil || p.pool.options.NodeNames[destination.Addr()] == "" {
		http.Error(writer, request.Host+" is no server of the cluster", http.StatusForbidden)
		return
	}
	socket, err := clusternet.NewDialer(p.getSourceAddress()).DialContext(request.Context(), "tcp", destination.String())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadGateway)
		return
	}
	gateway := p.link.DelayConnection(socket)
	defer gateway.Close()
	page, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	defer page.Close()
	// Either copy ends when a connection does, and the page then reconnects.
	_, _ = io.WriteString(page, "HTTP/1.1 200 OK\r\n\r\n")
	go func() {
		_, _ = io.Copy(gateway, page)
		_ = gateway.Close()
	}()
	_, _ = io.Copy(page, gateway)
}
