package httpapi

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

// nextPageHeader has the next_page_token of a response that is not JSON.
const nextPageHeader = "Galemeet-Next-Page-Token"

func (h *handler) readAttendance(request *apiRequest) (page admin.Page[admin.Attendance], _ error) {
	lessonID, lessonErr := request.parseLessonID(pageParameterNames...)
	selection, err := request.parsePageRequest("lesson_id")
	if err := cmp.Or(lessonErr, err); err != nil {
		return page, err
	}
	return h.Admin.ReadAttendance(request.Context(), request.meetingID, lessonID, selection)
}

func (h *handler) listAttendance(request *apiRequest) (any, error) {
	page, err := h.readAttendance(request)
	return describePage("sessions", page), err
}

func (h *handler) exportAttendance(request *apiRequest) (any, error) {
	page, err := h.readAttendance(request)
	return encodeAttendanceCSV(page, false), err
}

func encodeAttendanceCSV(page admin.Page[admin.Attendance], hasMeetingIDs bool) document {
	var content bytes.Buffer
	_ = admin.WriteAttendanceCSV(&content, page.Items, hasMeetingIDs) // A write to a buffer does not fail.
	return document{contentType: "text/csv; charset=utf-8", content: content.Bytes(), nextPageToken: page.NextToken}
}

// parseAttendanceQuery returns a filter that selects only meetings that the caller may read.
func (r *apiRequest) parseAttendanceQuery() (filter eventdb.Filter, _ admin.PageRequest, _ error) {
	names := []string{"meeting_prefix", "meeting_id", "lesson_id", "participant_id", "from", "to", "time_zone"}
	selection, pageErr := r.parsePageRequest(names...)
	query, queryErr := r.parseQuery(append(names, pageParameterNames...)...)
	lessonID, err := r.parseLessonID(append(names, pageParameterNames...)...)
	err = cmp.Or(pageErr, queryErr, err)
	for _, name := range names {
		// A variable that the caller left unset must not select everybody.
		if query.Has(name) && (len(query[name]) > 1 || query.Get(name) == "") {
			err = cmp.Or(err, admin.RejectInput(fmt.Errorf("%s is empty or repeated; expected one value", name)))
		}
	}
	for _, meetingID := range append(query["meeting_id"], query["meeting_prefix"]...) {
		err = cmp.Or(err, r.authorizeMeeting(meetingID))
	}
	if err == nil {
		filter, err = admin.AttendanceQuery{
			MeetingID: query.Get("meeting_id"), MeetingIDPrefix: cmp.Or(query.Get("meeting_prefix"), r.caller.MeetingIDPrefix), LessonID: lessonID,
			ParticipantID: query.Get("participant_id"), From: query.Get("from"), To: query.Get("to"), TimeZone: query.Get("time_zone"),
		}.ParseFilter()
	}
	if err == nil {
		filter.ExcludedSchoolNames, err = r.listNestedSchoolNames()
	}
	return filter, selection, err
}

func (h *handler) querySessions(request *apiRequest) (page admin.Page[admin.Attendance], _ error) {
	filter, selection, err := request.parseAttendanceQuery()
	if err != nil {
		return page, err
	}
	return h.Admin.ListAttendance(request.Context(), filter, selection)
}

func (h *handler) searchAttendance(request *apiRequest) (any, error) {
	page, err := h.querySessions(request)
	return describePage("sessions", page), err
}

func (h *handler) exportSearchedAttendance(request *apiRequest) (any, error) {
	page, err := h.querySessions(request)
	return encodeAttendanceCSV(page, true), err
}

func (h *handler) listAttendedLessons(request *apiRequest) (any, error) {
	filter, selection, err := request.parseAttendanceQuery()
	if err != nil {
		return nil, err
	}
	page, err := h.Admin.ListAttendedLessons(request.Context(), filter, selection)
	return describePage("lessons", page), err
}

func (h *handler) readQuality(request *apiRequest) (any, error) {
	lessonID, err := request.parseLessonID("participant_id")
	if err != nil {
		return nil, err
	}
	query, _ := request.parseQuery("lesson_id", "participant_id") // parseLessonID has returned its error.
	return h.Admin.ReadQuality(request.Context(), request.meetingID, lessonID, query.Get("participant_id"))
}
