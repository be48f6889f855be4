package meeting

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/negotiation"
	"github.com/galewood-learning/galemeet/internal/jsonunicode"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/system"
)

const (
	// maxTransportCount is twice what a client uses during a move.
	maxTransportCount = 4
)

// retryIntervalsMs has the mean retry interval of each retryable code. An overload lasts
// longer than a failover, and its retries cost capacity.
var retryIntervalsMs = map[signaling.ErrorCode]uint32{
	signaling.CodeOverloaded:     1500,
	signaling.CodeRateLimited:    1000,
	signaling.CodeUnavailable:    300,
	signaling.CodeOutcomeUnknown: 100,
}

// ErrReconnect ends a connection whose meeting has another owner now, or soon.
var ErrReconnect = &signaling.Error{Code: signaling.CodeOutcomeUnknown, Message: "the meeting changes its owner; reconnect and repeat any unanswered request", SameGateway: true}

// ErrEmptyRecipient keeps a variable that the caller left empty from making a private message public.
var ErrEmptyRecipient = errors.New("to is empty or no string; expected a participant ID, or no such field for a public message")

// Message is a valid client message.
type Message struct {
	signaling.ClientMessage
	// offer is the parsed SDP of Offer or of Join.Offer, whose text is dropped.
	offer *negotiation.Offer
	// isUntranscribed is the value of roster.Request.IsUntranscribed.
	isUntranscribed bool
	// payloadHash is set for a join that a JoinCache has parsed.
	payloadHash uint64
}

// ParseMessage decodes payload and checks every limit that does not depend on the meeting.
// With an error, the message is still returned for its RequestID.
func ParseMessage(payload []byte) (*Message, *signaling.Error) {
	return ParseMessageContext(context.Background(), payload)
}

// ParseMessageContext is ParseMessage, but returns ErrTooManyJoins if ctx ends while it waits for a parse slot.
func ParseMessageContext(ctx context.Context, payload []byte) (*Message, *signaling.Error) {
	if len(payload) >= minPacedMessageBytes {
		if !acquireParseSlot(ctx) {
			return &Message{}, ErrTooManyJoins
		}
		defer releaseParseSlot()
	}
	message := &Message{}
	err := json.Unmarshal(payload, &message.ClientMessage)
	if err == nil {
		err = cmp.Or(jsonunicode.Validate(payload), message.validate())
	}
	if err == nil && message.Chat != nil && message.Chat.To == "" {
		err = validateAbsentRecipient(payload)
	}
	if err != nil {
		return message, &signaling.Error{Code: signaling.CodeInvalidRequest, Message: err.Error()}
	}
	return message, nil
}

func countTrue(conditions ...bool) int {
	return len(slices.DeleteFunc(conditions, func(condition bool) bool { return !condition }))
}

func (m *Message) validate() error {
	requestCount := countTrue(m.Join != nil, m.Leave != nil, m.Change != nil, m.Moderate != nil, m.Chat != nil, m.Vote != nil, m.Caption != nil, m.Offer != nil)
	notificationCount := countTrue(m.Subscribe != nil, m.Resync != nil, m.CloseTransport != nil, m.ReportSilence != nil, m.Quality != nil, m.Heartbeat != nil, m.ConfirmRecording != nil, m.SessionCheck != nil)
	switch {
	case requestCount+notificationCount > 1:
		return errors.New("message has several kinds; expected one")
	case requestCount == 1 && m.RequestID == 0:
		return errors.New("request_id is missing or 0")
	case requestCount == 0 && notificationCount == 0 && m.RequestID != 0:
		return errors.New("request has no known kind")
	case m.Join != nil:
		return m.validateJoin(m.Join)
	case m.Offer != nil:
		return m.parseOffer(m.Offer)
	case m.Subscribe != nil:
		return validateSubscribe(m.Subscribe)
	case m.Quality != nil && len(m.Quality.Periods) > signaling.MaxQualityPeriodCount:
		return fmt.Errorf("quality has %d periods; the limit is %d", len(m.Quality.Periods), signaling.MaxQualityPeriodCount)
	case m.Moderate != nil:
		return ValidateModeration(m.Moderate)
	case m.Chat != nil:
		return ValidateChat(m.Chat)
	case m.Caption != nil:
		return ValidateCaption(m.Caption)
	}
	return nil
}

// validateAbsentRecipient returns ErrEmptyRecipient if the chat in payload has the field to.
func validateAbsentRecipient(payload []byte) error {
	var message struct {
		Chat struct {
			To json.RawMessage `json:"to"`
		} `json:"chat"`
	}
	if err := json.Unmarshal(payload, &message); err != nil || message.Chat.To == nil {
		return err
	}
	return ErrEmptyRecipient
}

// ValidateChat checks what does not depend on the roster's content.
func ValidateChat(chat *signaling.Chat) error {
	if countTrue(chat.To != "", chat.AllRooms, chat.Room != nil) > 1 {
		return errors.New("chat has several of to, all_rooms and room; expected at most one")
	}
	if err := roster.ValidateText("chat.text", chat.Text, signaling.MaxChatBytes); err != nil || chat.To == "" {
		return err
	}
	return auth.ValidateID("chat.to", chat.To)
}

// ValidateModeration checks the parameters of a moderation request.
func ValidateModeration(moderate *signaling.Moderate) error {
	err := roster.ValidateModeration(moderate)
	if moderate.ParticipantID != "" {
		err = cmp.Or(err, auth.ValidateID("participant_id", moderate.ParticipantID))
	}
	if moderate.Rooms != nil {
		for _, participantID := range slices.Concat(moderate.Rooms.Groups...) {
			if err == nil {
				err = auth.ValidateID("an entry of rooms.groups", participantID)
			}
		}
	}
	return err
}

func (m *Message) validateJoin(join *signaling.Join) error {
	switch {
	case join.SessionID == "" || len(join.SessionID) > signaling.MaxSessionIDBytes:
		return fmt.Errorf("session_id has %d bytes; expected 1 to %d", len(join.SessionID), signaling.MaxSessionIDBytes)
	case len(join.SlotLayers) > signaling.MaxVideoSlotCount:
		return fmt.Errorf("slot_layers has %d entries; the limit is %d", len(join.SlotLayers), signaling.MaxVideoSlotCount)
	case slices.ContainsFunc(join.SlotLayers, func(layer uint32) bool { return layer >= signaling.LayerCount }):
		return fmt.Errorf("slot_layers has a layer above %d", signaling.LayerCount-1)
	case join.LessonID < 0 || join.RequestedLessonID < 0 || join.AgeMs < 0:
		return errors.New("lesson_id, requested_lesson_id or age_ms is negative")
	case len(join.Transports) > maxTransportCount:
		return fmt.Errorf("transports has %d entries; the limit is %d", len(join.Transports), maxTransportCount)
	}
	if join.Subscribe != nil {
		if err := validateSubscribe(join.Subscribe); err != nil {
			return err
		}
	}
	if join.Offer == nil {
		return nil
	}
	return m.parseOffer(join.Offer)
}

func (m *Message) parseOffer(offer *signaling.Offer) (err error) {
	if offer.TransportID == 0 {
		return errors.New("offer.transport_id is missing or 0")
	}
	if m.offer, err = negotiation.ParseOffer(offer.SDP); err != nil {
		return fmt.Errorf("offer.sdp: %w", err)
	}
	offer.SDP = ""
	return validateSubscribe(&offer.Subscribe)
}

func validateSubscribe(subscribe *signaling.Subscribe) error {
	if len(subscribe.Tiles) > signaling.MaxVideoSlotCount {
		return fmt.Errorf("subscribe has %d tiles; the limit is %d", len(subscribe.Tiles), signaling.MaxVideoSlotCount)
	}
	for index, tile := range subscribe.Tiles {
		kind := tile.SourceID.GetKind()
		switch {
		case tile.Slot >= signaling.MaxVideoSlotCount || tile.MaxLayer >= signaling.LayerCount:
			return fmt.Errorf("tile %d has slot %d and max_layer %d; the limits are %d and %d",
				index, tile.Slot, tile.MaxLayer, signaling.MaxVideoSlotCount-1, signaling.LayerCount-1)
		case kind != signaling.SourceCamera && kind != signaling.SourceScreen:
			return fmt.Errorf("tile %d has source_id %d, which is no video source", index, tile.SourceID)
		case tile.Spare.SourceID != 0 && tile.Spare.SourceID.GetKind() != signaling.SourceCamera:
			return fmt.Errorf("tile %d has spare.source_id %d, which is no camera", index, tile.Spare.SourceID)
		case slices.ContainsFunc(subscribe.Tiles[:index], func(other signaling.Tile) bool { return other.Slot == tile.Slot || other.SourceID == tile.SourceID }):
			return fmt.Errorf("tile %d repeats the slot or source_id of an earlier tile", index)
		}
	}
	return nil
}

// Encode returns the payload of message.
func Encode(message *signaling.ServerMessage) []byte {
	var payload bytes.Buffer
	encoder := json.NewEncoder(&payload)
	// With 6 bytes for each <, > and &, a snapshot could exceed a socket's queue.
	encoder.SetEscapeHTML(false)
	// The message types have no field that JSON cannot represent.
	_ = encoder.Encode(message)
	return bytes.TrimSuffix(payload.Bytes(), []byte("\n"))
}

// AddRetryInterval returns err with a jittered retry interval, if a retry can succeed and it has none.
func AddRetryInterval(err *signaling.Error) *signaling.Error {
	return addRetryInterval(system.Real{}, err)
}

func addRetryInterval(random rand.Source, err *signaling.Error) *signaling.Error {
	meanMs := retryIntervalsMs[err.Code]
	if meanMs == 0 || err.RetryAfterMs != 0 {
		return err
	}
	completed := *err
	completed.RetryAfterMs = meanMs/2 + rand.New(random).Uint32N(meanMs)
	return &completed
}

// EncodeError returns the payload that refuses a request, or with a requestID of zero ends a connection.
func EncodeError(requestID uint64, err *signaling.Error) []byte {
	return Encode(&signaling.ServerMessage{RequestID: requestID, Error: AddRetryInterval(err)})
}

func (m *Meeting) encodeError(requestID uint64, err *signaling.Error) []byte {
	return EncodeError(requestID, addRetryInterval(m.services.System, err))
}

// IsHeartbeat reports whether payload is a signaling.ClientMessage.Heartbeat.
func IsHeartbeat(payload []byte) bool {
	const maxHeartbeatBytes = 32
	return len(payload) <= maxHeartbeatBytes && bytes.Contains(payload, []byte(`"heartbeat"`))
}
