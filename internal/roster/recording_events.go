package roster

import (
	"encoding/json"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// EventRecording belongs to neither log. It follows each change of a recording's status or of its recorder's session.
// Its Detail is the signaling.Recording as JSON, whose Status is empty at the end. Its Name is the lesson's title.
const EventRecording EventKind = "recording"

// logRecordingEvents runs after updateRecording. It logs at most one event per recording.
func (d *draft) logRecordingEvents() {
	previous, current := d.roster.head.Settings.Recording, d.head.Settings.Recording
	isSame := previous.StartUnixMs == current.StartUnixMs
	if previous.StartUnixMs != 0 && !isSame {
		d.logRecordingEvent(d.roster.head.Lesson.ID, signaling.Recording{StartUnixMs: previous.StartUnixMs})
	}
	recorder := d.findRecord(signaling.RecorderID)
	hasNewRecorder := recorder.IsMember() && !d.roster.FindRecorder().HasSession(recorder.Session.ID)
	if current.StartUnixMs != 0 && (!isSame || previous.Status != current.Status || hasNewRecorder) {
		d.logRecordingEvent(d.head.Lesson.ID, current)
	}
}

func (d *draft) logRecordingEvent(lessonID int64, recording signaling.Recording) {
	detail, _ := json.Marshal(recording) // It has only strings and integers.
	d.events = append(d.events, Event{Kind: EventRecording, UnixMs: d.unixMs, LessonID: lessonID, Name: d.roster.schedule.title, Detail: string(detail)})
}
