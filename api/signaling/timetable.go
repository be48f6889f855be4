package signaling

// Lesson describes a scheduled lesson.
type Lesson struct {
	ID          int64  `json:"id"`
	Title       string `json:"title,omitempty"`
	StartUnixMs int64  `json:"start_unix_ms,omitempty"`
	// EndUnixMs is zero if the schedule has no end.
	EndUnixMs int64 `json:"end_unix_ms,omitempty"`
	// Record is the scope with which the client's own lesson is or will be recorded.
	Record RecordingScope `json:"record,omitempty"`
	// RecordPaused means that this recording has the status RecordingPaused.
	RecordPaused bool `json:"record_paused,omitempty"`
}

// Timetable replaces what a client knows of its meeting's scheduled lessons. A client whose token names a lesson gets only Lesson.
type Timetable struct {
	// Lesson is the client's own. It is zero in an unscheduled lesson.
	Lesson Lesson `json:"lesson,omitzero"`
	// Previous and Next are the lessons to which the client may change, or zero.
	Previous Lesson `json:"previous,omitzero"`
	Next     Lesson `json:"next,omitzero"`
	// NextIsOpen means that a token without a lesson now leads to Next.
	NextIsOpen bool `json:"next_is_open,omitempty"`
	// PreviousIsOpen means that such a token now leads to Previous.
	PreviousIsOpen bool `json:"previous_is_open,omitempty"`
}
