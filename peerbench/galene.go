package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/coder/websocket"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const (
	settingUDPMux = "udp-mux"
	// settingFastRamp gains the top layer at once. Galène starts each stream at 512 kbps and adds 5%
	// per reception block, so a viewer needs about 10 s for 1.2 Mbit/s. With this setting it repeats
	// the block in its first reports, which no browser does: see journal/peer-comparison.md.
	settingFastRamp = "fast-ramp"

	fastRampBlockCount = 31
	fastRampInterval   = 100 * time.Millisecond
	fastRampDuration   = 3 * time.Second

	galeneGroup = `{"codecs": ["vp9", "opus"], "wildcard-user": {"password": {"type": "wildcard"}, "permissions": "present"}}`
)

var galenePeer = peer{
	name: "galene", settings: []string{settingUDPMux, settingFastRamp}, configureServer: configureGalene, newProtocol: newGaleneProtocol,
}

func configureGalene(directory string, plan *scenario.Plan, settings []string) ([]string, error) {
	for _, name := range []string{"groups", "data", "static"} {
		if err := os.MkdirAll(filepath.Join(directory, name), 0o750); err != nil {
			return nil, err
		}
	}
	for _, meeting := range plan.Meetings {
		if err := os.WriteFile(filepath.Join(directory, "groups", meeting.ID+".json"), []byte(galeneGroup), 0o640); err != nil {
			return nil, err
		}
	}
	// Galène has no default STUN server, and mDNS is off by default.
	arguments := []string{"-insecure", "-http", signalingAddress, "-turn", ""}
	if slices.Contains(settings, settingUDPMux) {
		arguments = append(arguments, "-udp-range", strconv.Itoa(mediaPort))
	}
	return arguments, nil
}

// galeneMessage has the fields of Galène's protocol version 2 that the driver uses.
type galeneMessage struct {
	Type     string   `json:"type"`
	Kind     string   `json:"kind,omitempty"`
	Version  []string `json:"version,omitempty"`
	ID       string   `json:"id,omitempty"`
	Group    string   `json:"group,omitempty"`
	Username string   `json:"username,omitempty"`
	Label    string   `json:"label,omitempty"`
	SDP      string   `json:"sdp,omitempty"`
	Request  any      `json:"request,omitempty"`
	Value    any      `json:"value,omitempty"`
}

// galeneProtocol has one transport per stream, as Galène requires. A published stream has its
// session's identity as its ID and as its label, by which viewers request it.
type galeneProtocol struct {
	*session
	transports map[string]*transport
}

func newGaleneProtocol(owner *session) protocol {
	if slices.Contains(owner.loop.options.settings, settingFastRamp) {
		owner.onNewStream = startFastRamp
	}
	return &galeneProtocol{session: owner, transports: map[string]*transport{}}
}

func startFastRamp(now time.Duration, stream *receiver) {
	if !stream.isAudio {
		stream.transport.session.loop.repeatTask(now, fastRampInterval, now+fastRampDuration, func(now time.Duration) {
			stream.transport.sendRTCP(now, stream.buildReceiverReport(now, fastRampBlockCount))
		})
	}
}

func (g *galeneProtocol) getURL() (string, error) { return "ws://" + signalingAddress + "/ws", nil }

func (g *galeneProtocol) sendJSON(now time.Duration, message galeneMessage) {
	content, err := json.Marshal(message)
	g.loop.reportError(now, err)
	g.sendMessage(now, websocket.MessageText, content)
}

func (g *galeneProtocol) handleOpen(now time.Duration) {
	identity := formatIdentity(g.plan)
	g.sendJSON(now, galeneMessage{Type: "handshake", Version: []string{"2"}, ID: identity})
	g.sendJSON(now, galeneMessage{Type: "join", Kind: "join", Group: g.plan.Participant.Meeting.ID, Username: identity})
}

func (g *galeneProtocol) handleMessage(now time.Duration, content []byte) error {
	var message galeneMessage
	if err := json.Unmarshal(content, &message); err != nil {
		return fmt.Errorf("parse a message from Galène: %w", err)
	}
	switch {
	case message.Type == "ping":
		g.sendJSON(now, galeneMessage{Type: "pong"})
	case message.Type == "joined" && message.Kind == "fail":
		return fmt.Errorf("the join of session %d failed: %v", g.plan.ID, message.Value)
	case message.Type == "joined" && message.Kind == "join":
		g.handleJoin(now)
		g.publishStream(now)
	case message.Type == "answer" && g.transports[message.ID] != nil:
		return g.transports[message.ID].setRemoteDescription(message.SDP)
	case message.Type == "offer":
		return g.answerOffer(now, message)
	case message.Type == "close":
		delete(g.transports, message.ID)
	}
	return nil
}

func (g *galeneProtocol) publishStream(now time.Duration) {
	if g.isPublisher() {
		identity, uplink := formatIdentity(g.plan), newTransport(g.session)
		g.transports[identity] = uplink
		g.sendJSON(now, galeneMessage{Type: "offer", ID: identity, Label: identity, SDP: uplink.buildOffer(startPublisher(now, uplink).sections)})
	}
}

func (g *galeneProtocol) answerOffer(now time.Duration, offer galeneMessage) error {
	if g.transports[offer.ID] == nil {
		g.transports[offer.ID] = newTransport(g.session)
	}
	downlink := g.transports[offer.ID]
	if err := downlink.setRemoteDescription(offer.SDP); err != nil {
		return err
	}
	g.sendJSON(now, galeneMessage{Type: "answer", ID: offer.ID, SDP: downlink.buildAnswer()})
	return nil
}

// isPublishing is always true, because a request can precede its stream.
func (g *galeneProtocol) isPublishing(*scenario.Session) bool { return true }

// subscribeToTiles requests all layers or the base layer. Galène has no request for the middle one.
func (g *galeneProtocol) subscribeToTiles(now time.Duration, _, tiles []scenario.Tile) {
	request := map[string][]string{"": {kindAudio}}
	for _, tile := range tiles {
		quality := kindVideo
		if tile.MaxLayer == 0 {
			quality = "video-low"
		}
		request[formatIdentity(tile.Source)] = []string{kindAudio, quality}
	}
	g.sendJSON(now, galeneMessage{Type: "request", Request: request})
}
