package history

import "github.com/galewood-learning/galemeet/internal/loadtest/scenario"

// Session holds the records of one participant-session. Each list is in the order of writing.
type Session struct {
	*scenario.Session
	Attempts            []Attempt
	Connections         []Connection
	Evictions           []Eviction
	RosterViews         []RosterView
	ChatViews           []ChatView
	SpeakerViews        []SpeakerView
	AssignmentViews     []AssignmentView
	OpenedTransports    []TransportOpened
	ClosedTransports    []TransportClosed
	Subscriptions       []Subscription
	Suspensions         []Suspension
	FrameRateReductions []TileLimit
	Degradations        []TileLimit
	SentPictures        []SentPicture
	DeliveredRuns       []DeliveredRun
	WireRuns            []WireRun
	LinkSamples         []LinkSample
	ConnectedTransports []TransportConnected
	LinkSaturations     []LinkSaturation
	LongQueues          []LongQueue
	Duplicates          []Duplicates
	UplinkTransmissions []UplinkTransmission
	SentLayers          []SentLayer
	ScreenPictures      []ScreenPicture
	// Pictures has the received pictures of each source.
	Pictures map[SessionID][]ReceivedPicture
	// Audio has the received audio frames of each source.
	Audio         map[SessionID][]AudioFrame
	ReceivedBytes ReceivedBytes
	SentBytes     SentBytes
	// FileName is the history file of the generator loop that ran the session. The Reader sets it.
	FileName string
}

// Meeting holds the records of one meeting.
type Meeting struct {
	*scenario.Meeting
	// Sessions has every planned session, also one without records, in ascending order of ID.
	Sessions    []*Session
	Assignments []StoredAssignment
	Rosters     []StoredRoster
	Chat        []StoredChat
}

// Run holds the records that belong to no meeting.
type Run struct {
	Nodes             []Node
	NodeSamples       []NodeSample
	Faults            []Fault
	EgressSamples     []EgressSample
	SharedLinkSamples []SharedLinkSample
	GeneratorSamples  []GeneratorSample
	// GeneratorFileNames maps an index of GeneratorSamples to the history file of its loop.
	GeneratorFileNames map[int]string
	// MachineDelays has the scheduling delays of GeneratorSamples for each generator machine.
	MachineDelays  map[string]*Histogram
	OverflowEvents []OverflowEvent
	HarnessErrors  []HarnessError
	BrowserSamples []BrowserSample
	// IsFormat1 means that the history predates the records of audio frames, base layer sizes, link
	// saturation, duplicates and repair.
	IsFormat1 bool
}

// NewMeeting returns a meeting that has no records.
func NewMeeting(planned *scenario.Meeting) *Meeting {
	meeting := &Meeting{Meeting: planned}
	for _, member := range planned.Members {
		for _, session := range member.Sessions {
			meeting.Sessions = append(meeting.Sessions, &Session{Session: session, Pictures: map[SessionID][]ReceivedPicture{}, Audio: map[SessionID][]AudioFrame{}})
		}
	}
	return meeting
}

// FindSession returns the meeting's session with this ID, or nil. A meeting's IDs are consecutive.
func (m *Meeting) FindSession(id SessionID) *Session {
	index := int(id) - int(m.Sessions[0].ID)
	if index < 0 || index >= len(m.Sessions) {
		return nil
	}
	return m.Sessions[index]
}

func (r *ReceivedPictures) addToSession(s *Session) {
	s.Pictures[r.Source] = append(s.Pictures[r.Source], r.Pictures...)
}

func (r *ReceivedAudio) addToSession(s *Session) {
	s.Audio[r.Source] = append(s.Audio[r.Source], r.Frames...)
}

func (r *TransportConnected) addToSession(s *Session) {
	s.ConnectedTransports = append(s.ConnectedTransports, *r)
}

func (r *UplinkTransmission) addToSession(s *Session) {
	s.UplinkTransmissions = append(s.UplinkTransmissions, *r)
}

func (r *SentBytes) addToSession(s *Session)      { s.SentBytes = *r }
func (r *LinkSaturation) addToSession(s *Session) { s.LinkSaturations = append(s.LinkSaturations, *r) }
func (r *ScreenPicture) addToSession(s *Session)  { s.ScreenPictures = append(s.ScreenPictures, *r) }
func (r *Duplicates) addToSession(s *Session)     { s.Duplicates = append(s.Duplicates, *r) }
func (r *ReceivedBytes) addToSession(s *Session)  { s.ReceivedBytes = *r }
func (r *Attempt) addToSession(s *Session)        { s.Attempts = append(s.Attempts, *r) }
func (r *Connection) addToSession(s *Session)     { s.Connections = append(s.Connections, *r) }
func (r *Eviction) addToSession(s *Session)       { s.Evictions = append(s.Evictions, *r) }
func (r *RosterView) addToSession(s *Session)     { s.RosterViews = append(s.RosterViews, *r) }
func (r *AssignmentView) addToSession(s *Session) { s.AssignmentViews = append(s.AssignmentViews, *r) }
func (r *TransportOpened) addToSession(s *Session) {
	s.OpenedTransports = append(s.OpenedTransports, *r)
}
func (r *TransportClosed) addToSession(s *Session) {
	s.ClosedTransports = append(s.ClosedTransports, *r)
}
func (r *Subscription) addToSession(s *Session)     { s.Subscriptions = append(s.Subscriptions, *r) }
func (r *Suspension) addToSession(s *Session)       { s.Suspensions = append(s.Suspensions, *r) }
func (r *SentPicture) addToSession(s *Session)      { s.SentPictures = append(s.SentPictures, *r) }
func (r *DeliveredRun) addToSession(s *Session)     { s.DeliveredRuns = append(s.DeliveredRuns, *r) }
func (r *WireRun) addToSession(s *Session)          { s.WireRuns = append(s.WireRuns, *r) }
func (r *LinkSample) addToSession(s *Session)       { s.LinkSamples = append(s.LinkSamples, *r) }
func (r *StoredAssignment) addToMeeting(m *Meeting) { m.Assignments = append(m.Assignments, *r) }
func (r *StoredRoster) addToMeeting(m *Meeting)     { m.Rosters = append(m.Rosters, *r) }
func (r *Node) addToRun(run *Run)                   { run.Nodes = append(run.Nodes, *r) }
func (r *NodeSample) addToRun(run *Run)             { run.NodeSamples = append(run.NodeSamples, *r) }
func (r *Fault) addToRun(run *Run)                  { run.Faults = append(run.Faults, *r) }
func (r *EgressSample) addToRun(run *Run)           { run.EgressSamples = append(run.EgressSamples, *r) }
func (r *SharedLinkSample) addToRun(run *Run) {
	run.SharedLinkSamples = append(run.SharedLinkSamples, *r)
}
func (r *GeneratorSample) addToRun(run *Run) { run.GeneratorSamples = append(run.GeneratorSamples, *r) }
func (r *OverflowEvent) addToRun(run *Run)   { run.OverflowEvents = append(run.OverflowEvents, *r) }
func (r *BrowserSample) addToRun(run *Run)   { run.BrowserSamples = append(run.BrowserSamples, *r) }
func (r *HarnessError) addToRun(run *Run)    { run.HarnessErrors = append(run.HarnessErrors, *r) }

func (r *Run) addMachineDelays(machine string, samples []GeneratorSample) {
	if r.MachineDelays == nil {
		r.MachineDelays = map[string]*Histogram{}
	}
	if r.MachineDelays[machine] == nil {
		r.MachineDelays[machine] = &Histogram{}
	}
	for index := range samples {
		r.MachineDelays[machine].Merge(&samples[index].SchedulingDelays)
	}
}
