package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// DefaultMaxPayloadBytes keeps every forwarded packet within an IP MTU of 1,280 bytes.
	DefaultMaxPayloadBytes = 1170
	// minPayloadBytes leaves room for frame data after the longest VP9 payload descriptor.
	minPayloadBytes = 200
	// maxPayloadBytes is the most that a forwarder accepts.
	maxPayloadBytes = 1200
)

// Config describes one session.
type Config struct {
	// GatewayURLs has at least one base URL (http, https, ws or wss). The first is tried first.
	GatewayURLs []string
	// Token names the participant, the meeting and the role.
	Token string
	// LessonID, unless it is zero, selects a scheduled lesson for a token that names none.
	LessonID int64

	// SlotLayers has the expected top layer of each video slot. Its length is the
	// largest number of video sources that the session can subscribe to at once.
	SlotLayers []uint32
	// AudioSlotCount is the number of loudest speakers to receive, at most signaling.MaxAudioSlotCount.
	AudioSlotCount int
	// Senders selects the sources that the session may ever publish.
	Senders signaling.MemberState
	// OmitCameraSSRCs announces the camera by RIDs only, as Safari does. It serves to test a service.
	OmitCameraSSRCs bool
	// State selects the sources that are enabled at the join.
	State signaling.MemberState
	// DisableMedia joins the roster and reserves SlotLayers, but opens no transport.
	DisableMedia bool
	// DisableAdoption keeps the SRTP keys on one forwarder. Each failover or move then needs a new handshake.
	DisableAdoption bool
	// RequireTURN makes a Client send no direct UDP. It serves to test a service: a Client otherwise uses TURN when UDP fails.
	RequireTURN bool
	// ReportSenderClocks enables SenderClockEvent.
	ReportSenderClocks bool

	// MaxPayloadBytes limits a published RTP payload, with its descriptor. Zero selects DefaultMaxPayloadBytes.
	MaxPayloadBytes int
	// JoinTimeout ends the session with ErrJoinTimeout if no attempt is acknowledged in time. Zero retries forever.
	JoinTimeout time.Duration
	// Random, if set, makes retry delays and initial sequence numbers repeatable. Keys and the session ID never use it.
	Random rand.Source
}

func (c *Config) validate() error {
	switch {
	case len(c.GatewayURLs) == 0:
		return errors.New("client: Config.GatewayURLs is empty")
	case c.Token == "":
		return errors.New("client: Config.Token is empty")
	case len(c.SlotLayers) > signaling.MaxVideoSlotCount:
		return fmt.Errorf("client: Config.SlotLayers has %d slots, the limit is %d", len(c.SlotLayers), signaling.MaxVideoSlotCount)
	case c.AudioSlotCount < 0 || c.AudioSlotCount > signaling.MaxAudioSlotCount:
		return fmt.Errorf("client: Config.AudioSlotCount is %d, expected 0 to %d", c.AudioSlotCount, signaling.MaxAudioSlotCount)
	case c.MaxPayloadBytes < minPayloadBytes || c.MaxPayloadBytes > maxPayloadBytes:
		return fmt.Errorf("client: Config.MaxPayloadBytes is %d, expected %d to %d", c.MaxPayloadBytes, minPayloadBytes, maxPayloadBytes)
	case !c.DisableMedia && len(c.SlotLayers) == 0 && c.AudioSlotCount == 0 && c.Senders == signaling.MemberState{}:
		return errors.New("client: Config has no slot and no sender; set DisableMedia to join without media")
	}
	for slot, layer := range c.SlotLayers {
		if layer >= signaling.LayerCount {
			return fmt.Errorf("client: Config.SlotLayers[%d] is %d, expected less than %d", slot, layer, signaling.LayerCount)
		}
	}
	return nil
}

// checkSender returns an error unless the session negotiates a sender for kind.
func (c *Config) checkSender(kind signaling.SourceKind) error {
	if c.DisableMedia || !c.hasSender(kind) {
		return fmt.Errorf("client: Config.Senders has no sender for source kind %d", kind)
	}
	return nil
}

func (c *Config) hasSender(kind signaling.SourceKind) bool {
	switch kind {
	case signaling.SourceMicrophone:
		return c.Senders.Microphone
	case signaling.SourceCamera:
		return c.Senders.Camera
	case signaling.SourceScreen:
		return c.Senders.Screen
	}
	return false
}
