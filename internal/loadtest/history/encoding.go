package history

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// record is one entry of a history file.
type record interface {
	getKind() recordKind
	// codeFields shows the record's fields to c, in file order.
	codeFields(c *codec)
}

// recordKind is the first byte of an encoded record. A change of any encoding raises formatVersion.
type recordKind uint8

const (
	kindAttempt recordKind = iota
	kindConnection
	kindEviction
	kindRosterView
	kindAssignmentView
	kindTransportOpened
	kindTransportClosed
	kindSubscription
	kindSuspension
	kindSentPicture
	kindReceivedPictures
	kindDeliveredRun
	kindWireRun
	kindLinkSample
	kindStoredAssignment
	kindStoredRoster
	kindNode
	kindNodeSample
	kindFault
	kindEgressSample
	kindSharedLinkSample
	kindGeneratorSample
	kindOverflowEvent
	kindHarnessError
	kindTransportConnected
	kindLinkSaturation
	kindReceivedAudio
	kindDuplicates
	kindReceivedBytes
	kindBrowserSample
	kindScreenPicture
	kindSentBytes
	kindUplinkTransmission
	kindChatView
	kindStoredChat
	kindSentLayer
	kindFrameRateReduction
	kindDegradation
	kindLongQueue
	kindSpeakerView
	kindCount
)

var recordConstructors = [kindCount]func() record{
	kindAttempt:            func() record { return new(Attempt) },
	kindConnection:         func() record { return new(Connection) },
	kindEviction:           func() record { return new(Eviction) },
	kindRosterView:         func() record { return new(RosterView) },
	kindAssignmentView:     func() record { return new(AssignmentView) },
	kindTransportOpened:    func() record { return new(TransportOpened) },
	kindTransportClosed:    func() record { return new(TransportClosed) },
	kindSubscription:       func() record { return new(Subscription) },
	kindSuspension:         func() record { return new(Suspension) },
	kindSentPicture:        func() record { return new(SentPicture) },
	kindReceivedPictures:   func() record { return new(ReceivedPictures) },
	kindDeliveredRun:       func() record { return new(DeliveredRun) },
	kindWireRun:            func() record { return new(WireRun) },
	kindLinkSample:         func() record { return new(LinkSample) },
	kindStoredAssignment:   func() record { return new(StoredAssignment) },
	kindStoredRoster:       func() record { return new(StoredRoster) },
	kindNode:               func() record { return new(Node) },
	kindNodeSample:         func() record { return new(NodeSample) },
	kindFault:              func() record { return new(Fault) },
	kindEgressSample:       func() record { return new(EgressSample) },
	kindSharedLinkSample:   func() record { return new(SharedLinkSample) },
	kindGeneratorSample:    func() record { return new(GeneratorSample) },
	kindOverflowEvent:      func() record { return new(OverflowEvent) },
	kindHarnessError:       func() record { return new(HarnessError) },
	kindTransportConnected: func() record { return new(TransportConnected) },
	kindLinkSaturation:     func() record { return new(LinkSaturation) },
	kindReceivedAudio:      func() record { return new(ReceivedAudio) },
	kindDuplicates:         func() record { return new(Duplicates) },
	kindReceivedBytes:      func() record { return new(ReceivedBytes) },
	kindBrowserSample:      func() record { return new(BrowserSample) },
	kindScreenPicture:      func() record { return new(ScreenPicture) },
	kindSentBytes:          func() record { return new(SentBytes) },
	kindLongQueue:          func() record { return new(LongQueue) },
	kindSentLayer:          func() record { return new(SentLayer) },
	kindUplinkTransmission: func() record { return new(UplinkTransmission) },
	kindChatView:           func() record { return new(ChatView) },
	kindFrameRateReduction: func() record { return new(FrameRateReduction) },
	kindDegradation:        func() record { return new(Degradation) },
	kindStoredChat:         func() record { return new(StoredChat) },
	kindSpeakerView:        func() record { return new(SpeakerView) },
}

func (*Attempt) getKind() recordKind            { return kindAttempt }
func (*Connection) getKind() recordKind         { return kindConnection }
func (*Eviction) getKind() recordKind           { return kindEviction }
func (*RosterView) getKind() recordKind         { return kindRosterView }
func (*AssignmentView) getKind() recordKind     { return kindAssignmentView }
func (*TransportOpened) getKind() recordKind    { return kindTransportOpened }
func (*TransportClosed) getKind() recordKind    { return kindTransportClosed }
func (*Subscription) getKind() recordKind       { return kindSubscription }
func (*Suspension) getKind() recordKind         { return kindSuspension }
func (*SentPicture) getKind() recordKind        { return kindSentPicture }
func (*ReceivedPictures) getKind() recordKind   { return kindReceivedPictures }
func (*DeliveredRun) getKind() recordKind       { return kindDeliveredRun }
func (*WireRun) getKind() recordKind            { return kindWireRun }
func (*LinkSample) getKind() recordKind         { return kindLinkSample }
func (*StoredAssignment) getKind() recordKind   { return kindStoredAssignment }
func (*StoredRoster) getKind() recordKind       { return kindStoredRoster }
func (*Node) getKind() recordKind               { return kindNode }
func (*NodeSample) getKind() recordKind         { return kindNodeSample }
func (*Fault) getKind() recordKind              { return kindFault }
func (*EgressSample) getKind() recordKind       { return kindEgressSample }
func (*SharedLinkSample) getKind() recordKind   { return kindSharedLinkSample }
func (*GeneratorSample) getKind() recordKind    { return kindGeneratorSample }
func (*OverflowEvent) getKind() recordKind      { return kindOverflowEvent }
func (*HarnessError) getKind() recordKind       { return kindHarnessError }
func (*TransportConnected) getKind() recordKind { return kindTransportConnected }
func (*LinkSaturation) getKind() recordKind     { return kindLinkSaturation }
func (*ReceivedAudio) getKind() recordKind      { return kindReceivedAudio }
func (*Duplicates) getKind() recordKind         { return kindDuplicates }
func (*ReceivedBytes) getKind() recordKind      { return kindReceivedBytes }
func (*BrowserSample) getKind() recordKind      { return kindBrowserSample }
func (*ScreenPicture) getKind() recordKind      { return kindScreenPicture }
func (*SentBytes) getKind() recordKind          { return kindSentBytes }
func (*UplinkTransmission) getKind() recordKind { return kindUplinkTransmission }

func (r *Attempt) codeFields(c *codec) {
	codeInteger(c, &r.Operation)
	codeInteger(c, &r.RequestID)
	c.codeTime(&r.Start)
	c.codeTime(&r.End)
	codeInteger(c, &r.Outcome)
	codeString(c, &r.Code)
	codeInteger(c, &r.RedirectCount)
	codeInteger(c, &r.RosterVersion)
	codeInteger(c, &r.MemberIndex)
	hasArguments := r.Action != "" || r.ChatDigest != 0
	if c.codeFlags(&r.State.Microphone, &r.State.Camera, &r.State.Screen, &r.IsOn, &hasArguments); hasArguments {
		codeString(c, &r.Action)
		codeString(c, &r.TargetID)
		codeInteger(c, &r.ChatDigest)
	}
}

func (r *Connection) codeFields(c *codec) {
	c.codeTime(&r.At)
	c.codeFlags(&r.IsOpen)
	codeString(c, &r.Gateway)
	codeString(c, &r.OwnerGateway)
}

func (r *Eviction) codeFields(c *codec) {
	c.codeTime(&r.At)
	codeString(c, &r.Code)
}

func (r *RosterView) codeFields(c *codec) {
	c.codeTime(&r.At)
	codeInteger(c, &r.Version)
	codeInteger(c, &r.Digest)
	codeInteger(c, &r.MessageBytes)
}

func (r *AssignmentView) codeFields(c *codec) {
	c.codeTime(&r.At)
	codeInteger(c, &r.Epoch)
	codeList(c, &r.Forwarders, codeForwarder)
}

func (r *TransportOpened) codeFields(c *codec) {
	c.codeTime(&r.At)
	codeInteger(c, &r.TransportID)
	codeInteger(c, &r.Forwarder)
	c.codeFlags(&r.IsPlanned)
}

func (r *TransportClosed) codeFields(c *codec) {
	c.codeTime(&r.At)
	codeInteger(c, &r.TransportID)
}

func (r *Subscription) codeFields(c *codec) {
	c.codeTime(&r.At)
	codeList(c, &r.Tiles, codeTile)
}

func (r *Suspension) codeFields(c *codec) {
	c.codeTime(&r.At)
	codeList(c, &r.Sources, codeInteger)
	codeInteger(c, &r.EstimateKbps)
}

func (r *SentPicture) codeFields(c *codec) {
	codeInteger(c, &r.Number)
	c.codeTime(&r.CapturedAt)
	hasTemporalLayers := r.ReferenceDistance > 0
	if c.codeFlags(&r.IsKeyframe, &hasTemporalLayers); hasTemporalLayers {
		codeInteger(c, &r.ReferenceDistance)
	}
	codeInteger(c, &r.LayerCount)
	if !c.isFormat1 {
		codeInteger(c, &r.BaseBytes)
	}
}

func (r *ReceivedPictures) codeFields(c *codec) {
	codeInteger(c, &r.Source)
	codePictures(c, &r.Pictures)
}

func (r *DeliveredRun) codeFields(c *codec) {
	codeInteger(c, &r.Source)
	c.codeFlags(&r.IsAudio, &r.IsScreen)
	c.codeTime(&r.At)
	codeSequenceRun(c, &r.SequenceRun)
}

func (r *WireRun) codeFields(c *codec) {
	codeInteger(c, &r.Source)
	c.codeFlags(&r.IsAudio, &r.IsScreen)
	codeInteger(c, &r.TransportID)
	c.codeTime(&r.At)
	codeSequenceRun(c, &r.SequenceRun)
	c.codeTimeDelta(&r.LatestCapture, r.At)
	c.codeTimeDelta(&r.LastAcceptedAt, r.At)
}

func (r *LinkSample) codeFields(c *codec) {
	c.codeTime(&r.Start)
	c.codeTime(&r.End)
	codeLinkCounters(c, &r.Downlink)
	codeLinkCounters(c, &r.Uplink)
}

func (r *TransportConnected) codeFields(c *codec) { c.codeTime(&r.At) }

func (r *LinkSaturation) codeFields(c *codec) { c.codeTime(&r.At) }

func (r *ReceivedAudio) codeFields(c *codec) {
	codeInteger(c, &r.Source)
	var previous time.Duration
	codeList(c, &r.Frames, func(c *codec, frame *AudioFrame) {
		c.codeTimeDelta(&frame.CapturedAt, previous+scenario.AudioFrameInterval)
		c.codeTimeDelta(&frame.ArrivedAt, frame.CapturedAt)
		previous = frame.CapturedAt
	})
}

func (r *ScreenPicture) codeFields(c *codec) {
	c.codeTime(&r.CapturedAt)
	c.codeTimeDelta(&r.CompletedAt, r.CapturedAt)
}

func (r *Duplicates) codeFields(c *codec) {
	codeInteger(c, &r.Source)
	c.codeFlags(&r.IsAudio, &r.IsScreen)
	c.codeTime(&r.At)
	codeInteger(c, &r.TransportID)
	codeInteger(c, &r.ReplayCount)
	codeInteger(c, &r.OverlapCount)
}

func (r *UplinkTransmission) codeFields(c *codec) {
	codeInteger(c, &r.Number)
	codeInteger(c, &r.PacketIndex)
	c.codeTime(&r.SentAt)
	c.codeTime(&r.ArrivedAt)
}

func (r *SentBytes) codeFields(c *codec) { (*ReceivedBytes)(r).codeFields(c) }

func (r *ReceivedBytes) codeFields(c *codec) {
	codeInteger(c, &r.MediaBytes)
	codeInteger(c, &r.RepairBytes)
}

func (r *StoredAssignment) codeFields(c *codec) {
	c.codeTime(&r.At)
	codeInteger(c, &r.Epoch)
	codeString(c, &r.Zone)
	codeString(c, &r.OwnerGateway)
	codeList(c, &r.Forwarders, codeForwarder)
	c.codeFlags(&r.IsSnapshot)
}

func (r *StoredRoster) codeFields(c *codec) {
	c.codeTime(&r.At)
	codeInteger(c, &r.Version)
	c.codeFlags(&r.IsSnapshot, &r.IsDeleted)
	codeList(c, &r.Removed, codeString)
	codeList(c, &r.Updated, codeMember)
}

func (r *Node) codeFields(c *codec) {
	c.codeTime(&r.At)
	codeString(c, &r.Name)
	codeString(c, &r.Role)
	codeString(c, &r.Zone)
}

func (r *NodeSample) codeFields(c *codec) {
	c.codeTime(&r.Start)
	c.codeTime(&r.End)
	codeString(c, &r.Name)
	c.codeTime(&r.CPUTime)
	codeInteger(c, &r.ResidentBytes)
}

func (r *Fault) codeFields(c *codec) {
	codeInteger(c, &r.Index)
	c.codeTime(&r.At)
	codeList(c, &r.Nodes, codeString)
}

func (r *EgressSample) codeFields(c *codec) {
	codeInteger(c, &r.Second)
	codeString(c, &r.Forwarder)
	codeInteger(c, &r.OfferedBytes)
	codeInteger(c, &r.DroppedPacketCount)
}

func (r *SharedLinkSample) codeFields(c *codec) {
	codeInteger(c, &r.Second)
	codeInteger(c, &r.Provider)
	codeInteger(c, &r.OfferedBytes)
	codeInteger(c, &r.DroppedBytes)
}

func (r *GeneratorSample) codeFields(c *codec) {
	c.codeTime(&r.At)
	codeList(c, &r.SchedulingDelays.counts, codeInteger)
	codeInteger(c, &r.SocketDropCount)
}

func (r *OverflowEvent) codeFields(c *codec) {
	c.codeTime(&r.At)
	codeString(c, &r.Zone)
	codeInteger(c, &r.Step)
}

func (r *HarnessError) codeFields(c *codec) {
	c.codeTime(&r.At)
	codeString(c, &r.Message)
}

func (r *BrowserSample) codeFields(c *codec) {
	c.codeTime(&r.At)
	c.codeTime(&r.JoinTime)
	codeInteger(c, &r.Index)
	codeInteger(c, &r.PublisherIndex)
	codeInteger(c, &r.Participant)
	codeString(c, &r.Forwarder)
	codeList(c, &r.PictureTimes, (*codec).codeTime)
	codeList(c, &r.AudioOffsets, (*codec).codeTime)
	codeInteger(c, &r.AudioSampleCount)
	codeInteger(c, &r.ConcealedSampleCount)
	codeInteger(c, &r.UplinkDatagramCount)
}

// codePictures codes each picture relative to its predecessor, in about 8 bytes.
func codePictures(c *codec, pictures *[]ReceivedPicture) {
	codeListLength(c, pictures)
	var previous ReceivedPicture
	for index := range *pictures {
		picture := &(*pictures)[index]
		c.codeTimeDelta(&picture.CompletedAt, previous.CompletedAt)
		codeDelta(c, &picture.Number, previous.Number)
		codeInteger(c, &picture.PayloadBytes)
		packed := uint64(picture.PacketCount)<<3 | uint64(picture.TopLayer&3)<<1
		if picture.IsCorrupt {
			packed |= 1
		}
		if packed = c.codeVarint(packed); c.isDecoding {
			picture.PacketCount, picture.TopLayer, picture.IsCorrupt = uint16(packed>>3), uint8(packed>>1&3), packed&1 == 1
		}
		previous = *picture
	}
}

func codeSequenceRun(c *codec, run *SequenceRun) {
	codeInteger(c, &run.FirstSequence)
	codeDelta(c, &run.LastSequence, run.FirstSequence)
	codeInteger(c, &run.PacketCount)
}

func codeLinkCounters(c *codec, counters *LinkCounters) {
	codeInteger(c, &counters.OfferedPacketCount)
	codeInteger(c, &counters.LostPacketCount)
	codeInteger(c, &counters.DroppedPacketCount)
	c.codeTime(&counters.MaxQueueDelay)
}

func codeTile(c *codec, tile *Tile) {
	codeInteger(c, &tile.Source)
	codeInteger(c, &tile.MaxLayer)
}

func codeForwarder(c *codec, forwarder *Forwarder) {
	codeInteger(c, &forwarder.Incarnation)
	codeString(c, &forwarder.Name)
	codeString(c, &forwarder.Zone)
}

func codeMember(c *codec, member *signaling.Member) {
	codeString(c, &member.ID)
	codeInteger(c, &member.Index)
	codeString(c, &member.Name)
	codeString(c, &member.Role)
	hasRoom := member.Room != signaling.MainRoom
	if c.codeFlags(&member.Microphone, &member.Camera, &member.Screen, &member.AskedToSpeak, &member.Spotlighted, &hasRoom, &member.Captioner, &member.ScreenAudioOnly); hasRoom {
		codeInteger(c, &member.Room)
	}
	codeString(c, &member.Permission)
	codeInteger(c, &member.HandOrder)
}
