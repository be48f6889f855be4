package httpapi

import (
	"net/http"
	"strings"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
)

// The meeting page's downloads. Unlike the operations below PathPrefix, they take a meeting token.
const (
	TeacherAttendancePath = "/lesson-attendance.csv"
	TeacherPollsPath      = "/lesson-polls.csv"
	TeacherCaptionsPath   = "/lesson-captions.vtt"
)

type teacherDownloadHandler struct {
	admin *admin.Client
	// verifyToken also returns the claims of a token that has expired and is not revoked.
	verifyToken func(token string) (auth.Claims, *signaling.Error)
	slots       RequestSlots
}

// NewTeacherDownloadHandler has its own request slots, so that teachers cannot take those of the portal.
func NewTeacherDownloadHandler(client *admin.Client, verifyToken func(string) (auth.Claims, *signaling.Error)) http.Handler {
	return HoldSlots((&teacherDownloadHandler{client, verifyToken, RequestSlots{callerCounts: map[callerKey]int{}}}).ServeHTTP)
}

func (h *teacherDownloadHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// A page turns to another gateway if its own is down. No cookie authorizes a request, so any origin may send one.
	writer.Header().Set("Access-Control-Allow-Origin", "*")
	if request.Method == http.MethodOptions {
		writer.Header().Set("Access-Control-Allow-Headers", "Authorization")
		return
	}
	result, err := h.readDocument(request)
	writeResponse(writer, request, result, err)
}

func (h *teacherDownloadHandler) readDocument(request *http.Request) (any, error) {
	claims, refusal := h.verifyToken(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))
	if refusal != nil && refusal != meeting.ErrTokenExpired {
		return nil, refusal
	}
	lessonID, err := (&apiRequest{Request: request}).parseLessonID()
	if err != nil {
		return nil, err
	}
	if err := h.slots.AssignSlot(request, &auth.Caller{ID: claims.ParticipantID, MeetingIDPrefix: claims.MeetingID}); err != nil {
		return nil, err
	}
	if request.URL.Path == TeacherPollsPath {
		polls, err := h.admin.ListTeacherPolls(request.Context(), &claims, lessonID)
		return encodePollsCSV(polls), err
	}
	if request.URL.Path == TeacherCaptionsPath {
		cues, err := h.admin.ListTeacherCues(request.Context(), &claims, lessonID)
		return encodeCaptions(cues), err
	}
	sessions, err := h.admin.ReadTeacherAttendance(request.Context(), &claims, lessonID)
	return encodeAttendanceCSV(admin.Page[admin.Attendance]{Items: sessions}, true), err
}
