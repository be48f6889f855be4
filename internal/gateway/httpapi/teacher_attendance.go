package httpapi

import (
	"net/http"
	"strings"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
)

// TeacherAttendancePattern is the meeting page's download. Unlike the operations below PathPrefix, it takes a meeting token.
const TeacherAttendancePattern = "GET /lesson-attendance.csv"

type teacherAttendanceHandler struct {
	admin *admin.Client
	// verifyToken also returns the claims of a token that has expired and is not revoked.
	verifyToken func(token string) (auth.Claims, *signaling.Error)
	slots       requestSlots
}

// NewTeacherAttendanceHandler has its own request slots, so that teachers cannot take those of the portal.
func NewTeacherAttendanceHandler(client *admin.Client, verifyToken func(string) (auth.Claims, *signaling.Error)) http.Handler {
	return &teacherAttendanceHandler{client, verifyToken, requestSlots{callerCounts: map[callerKey]int{}}}
}

func (h *teacherAttendanceHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	sessions, err := h.readSessions(request)
	writeResponse(writer, request, encodeAttendanceCSV(admin.Page[admin.Attendance]{Items: sessions}, true), err)
}

func (h *teacherAttendanceHandler) readSessions(request *http.Request) ([]admin.Attendance, error) {
	claims, refusal := h.verifyToken(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))
	if refusal != nil && refusal != meeting.ErrTokenExpired {
		return nil, refusal
	}
	lessonID, err := (&apiRequest{Request: request}).parseLessonID()
	if err != nil {
		return nil, err
	}
	releaseSlot, err := h.slots.acquireSlot(&auth.Caller{ID: claims.ParticipantID, MeetingIDPrefix: claims.MeetingID})
	if err != nil {
		return nil, err
	}
	defer releaseSlot()
	return h.admin.ReadTeacherAttendance(request.Context(), &claims, lessonID)
}
