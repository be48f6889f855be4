package main

import (
	"encoding/base64"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/coder/websocket"
	"github.com/golang-jwt/jwt/v5"
	"github.com/livekit/protocol/livekit"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/localcluster/networkpath"
)

const (
	settingBatchIO             = "batch-io"
	settingNoCongestionControl = "no-congestion-control"

	// The key opens only the server in the private network namespace.
	livekitKey, livekitSecret = "peerbench", "peerbench-secret-of-at-least-32-characters"
	livekitProtocolVersion    = 16
	livekitPingInterval       = 5 * time.Second
)

var livekitPeer = peer{
	name: "livekit", settings: []string{settingUDPMux, settingBatchIO, settingNoCongestionControl}, configureServer: configureLiveKit,
	newProtocol: func(owner *session) protocol {
		return &livekitProtocol{session: owner, cameraIDs: map[string]string{}, microphoneIDs: map[string]bool{}}
	},
}

func configureLiveKit(directory string, plan *scenario.Plan, settings []string) ([]string, error) {
	// With node_ip set and use_external_ip off, the server contacts no STUN server. TURN is off by default.
	config := fmt.Sprintf(`port: %s
bind_addresses: [%s]
keys: {%s: %s}
logging: {level: error}
rtc:
  node_ip: %s
  use_external_ip: false
  use_mdns: false
  tcp_port: 0
  congestion_control: {enabled: %t}
`, signalingPort, networkpath.ServerAddress, livekitKey, livekitSecret, networkpath.ServerAddress, !slices.Contains(settings, settingNoCongestionControl))
	usesBatchIO := slices.Contains(settings, settingBatchIO)
	if usesBatchIO || slices.Contains(settings, settingUDPMux) {
		// The sample configuration recommends at least one port per core.
		config += fmt.Sprintf("  udp_port: %d-%d\n", mediaPort, mediaPort+plan.Scenario.Cluster.CoresPerForwarder)
	}
	if usesBatchIO {
		config += "  batch_io: {batch_size: 128, max_flush_interval: 2ms}\n"
	}
	return []string{"--config", "livekit.yaml"}, os.WriteFile(filepath.Join(directory, "livekit.yaml"), []byte(config), 0o640)
}

// livekitProtocol uses LiveKit's single peer connection mode, in which the client sends every offer.
type livekitProtocol struct {
	*session
	transport *transport
	sections  []mediaSection
	// offerCount and answerCount differ while an offer is unanswered. needsOffer then queues another.
	offerCount, answerCount uint32
	needsOffer              bool
	// cameraIDs has the video track of each identity, and microphoneIDs the subscribed audio tracks.
	cameraIDs     map[string]string
	microphoneIDs map[string]bool
}

func (l *livekitProtocol) getURL() (string, error) {
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{
		"iss": livekitKey, "sub": formatIdentity(l.plan), "exp": time.Now().Add(time.Hour).Unix(),
		"video": map[string]any{"roomJoin": true, "room": l.plan.Participant.Meeting.ID},
	}).SignedString([]byte(livekitSecret))
	if err != nil {
		return "", err
	}
	request, err := proto.Marshal(&livekit.JoinRequest{
		ClientInfo:         &livekit.ClientInfo{Sdk: livekit.ClientInfo_JS, Browser: "Chrome", Protocol: livekitProtocolVersion},
		ConnectionSettings: &livekit.ConnectionSettings{AutoSubscribe: false},
	})
	if err != nil {
		return "", err
	}
	wrapped, err := proto.Marshal(&livekit.WrappedJoinRequest{JoinRequest: request})
	query := url.Values{"access_token": {token}, "join_request": {base64.URLEncoding.EncodeToString(wrapped)}}
	return "ws://" + signalingAddress + "/rtc/v1?" + query.Encode(), err
}

func (l *livekitProtocol) sendRequest(now time.Duration, request *livekit.SignalRequest) {
	content, err := proto.Marshal(request)
	l.loop.reportError(now, err)
	l.sendMessage(now, websocket.MessageBinary, content)
}

func (l *livekitProtocol) handleOpen(now time.Duration) {
	l.loop.repeatTask(now+livekitPingInterval, livekitPingInterval, l.plan.End, func(now time.Duration) {
		ping := &livekit.Ping{Timestamp: time.Now().UnixMilli(), Rtt: 2 * l.loop.oneWayDelay.Milliseconds()}
		l.sendRequest(now, &livekit.SignalRequest{Message: &livekit.SignalRequest_PingReq{PingReq: ping}})
	})
}

func (l *livekitProtocol) handleMessage(now time.Duration, content []byte) error {
	var response livekit.SignalResponse
	if err := proto.Unmarshal(content, &response); err != nil {
		return fmt.Errorf("parse a message from LiveKit: %w", err)
	}
	switch message := response.Message.(type) {
	case *livekit.SignalResponse_Join:
		l.openTransport(now)
		l.handleJoin(now)
		l.updateParticipants(now, message.Join.OtherParticipants)
	case *livekit.SignalResponse_Update:
		l.updateParticipants(now, message.Update.Participants)
	case *livekit.SignalResponse_MediaSectionsRequirement:
		for range message.MediaSectionsRequirement.NumAudios {
			l.sections = appendSection(l.sections, kindAudio, 0)
		}
		for range message.MediaSectionsRequirement.NumVideos {
			l.sections = appendSection(l.sections, kindVideo, 0)
		}
		l.sendOffer(now)
	case *livekit.SignalResponse_Answer:
		if l.answerCount++; l.needsOffer {
			l.sendOffer(now)
		}
		return l.transport.setRemoteDescription(message.Answer.Sdp)
	}
	return nil
}

// openTransport announces the session's tracks and offers them, with a section for the main tile.
func (l *livekitProtocol) openTransport(now time.Duration) {
	l.transport = newTransport(l.session)
	if sender := startPublisher(now, l.transport); sender != nil {
		l.sections = slices.Clone(sender.sections)
	}
	for _, section := range l.sections {
		l.sendRequest(now, &livekit.SignalRequest{Message: &livekit.SignalRequest_AddTrack{AddTrack: l.describeTrack(section)}})
	}
	if len(l.sections) == 0 {
		l.sections = appendSection(l.sections, kindVideo, 0)
	}
	l.sendOffer(now)
}

func (l *livekitProtocol) describeTrack(section mediaSection) *livekit.AddTrackRequest {
	if section.kind == kindAudio {
		return &livekit.AddTrackRequest{Cid: kindAudio, Type: livekit.TrackType_AUDIO, Source: livekit.TrackSource_MICROPHONE, DisableRed: true}
	}
	track := &livekit.AddTrackRequest{Cid: kindVideo, Type: livekit.TrackType_VIDEO, Source: livekit.TrackSource_CAMERA}
	for layer, kbps := range l.loop.plan.Scenario.Media.CumulativeLayerKbps {
		resolution := getResolution(layer)
		track.Width, track.Height = uint32(resolution.Width), uint32(resolution.Height)
		track.Layers = append(track.Layers, &livekit.VideoLayer{
			Quality: livekit.VideoQuality(layer), SpatialLayer: int32(layer), Width: track.Width, Height: track.Height, Bitrate: uint32(kbps * 1000),
		})
	}
	track.SimulcastCodecs = []*livekit.SimulcastCodec{
		{Codec: "vp9", Cid: kindVideo, Layers: track.Layers, VideoLayerMode: livekit.VideoLayer_MULTIPLE_SPATIAL_LAYERS_PER_STREAM},
	}
	return track
}

func (l *livekitProtocol) sendOffer(now time.Duration) {
	if l.needsOffer = l.offerCount != l.answerCount; !l.needsOffer {
		l.offerCount++
		offer := &livekit.SessionDescription{Type: "offer", Id: l.offerCount, Sdp: l.transport.buildOffer(l.sections)}
		l.sendRequest(now, &livekit.SignalRequest{Message: &livekit.SignalRequest_Offer{Offer: offer}})
	}
}

func (l *livekitProtocol) updateParticipants(now time.Duration, participants []*livekit.ParticipantInfo) {
	for _, participant := range participants {
		for _, track := range participant.Tracks {
			if track.Type == livekit.TrackType_VIDEO {
				l.cameraIDs[participant.Identity] = track.Sid
			} else if !l.microphoneIDs[track.Sid] && participant.Identity != formatIdentity(l.plan) {
				l.microphoneIDs[track.Sid] = true
				l.setSubscription(now, track.Sid, true)
			}
		}
	}
	l.updateTiles(now)
}

func (l *livekitProtocol) setSubscription(now time.Duration, trackID string, isSubscribed bool) {
	update := &livekit.UpdateSubscription{TrackSids: []string{trackID}, Subscribe: isSubscribed}
	l.sendRequest(now, &livekit.SignalRequest{Message: &livekit.SignalRequest_Subscription{Subscription: update}})
}

func (l *livekitProtocol) isPublishing(source *scenario.Session) bool {
	return l.cameraIDs[formatIdentity(source)] != ""
}

func (l *livekitProtocol) subscribeToTiles(now time.Duration, previous, tiles []scenario.Tile) {
	for _, old := range previous {
		if !slices.ContainsFunc(tiles, func(tile scenario.Tile) bool { return tile.Source == old.Source }) {
			l.setSubscription(now, l.cameraIDs[formatIdentity(old.Source)], false)
		}
	}
	for _, tile := range tiles {
		if trackID := l.cameraIDs[formatIdentity(tile.Source)]; !slices.Contains(previous, tile) {
			settings := &livekit.UpdateTrackSettings{TrackSids: []string{trackID}, Quality: livekit.VideoQuality(tile.MaxLayer)}
			l.sendRequest(now, &livekit.SignalRequest{Message: &livekit.SignalRequest_TrackSetting{TrackSetting: settings}})
			l.setSubscription(now, trackID, true)
		}
	}
}
