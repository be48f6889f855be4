package httpapi

import (
	"bytes"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

func (h *handler) readPolls(request *apiRequest) ([]*signaling.Poll, error) {
	lessonID, err := request.parseLessonID()
	if err != nil {
		return nil, err
	}
	return h.Admin.ListPolls(request.Context(), request.meetingID, lessonID)
}

func (h *handler) listPolls(request *apiRequest) (any, error) {
	polls, err := h.readPolls(request)
	return map[string]any{"polls": polls}, err
}

func (h *handler) exportPolls(request *apiRequest) (any, error) {
	polls, err := h.readPolls(request)
	return encodePollsCSV(polls), err
}

func encodePollsCSV(polls []*signaling.Poll) document {
	var content bytes.Buffer
	_ = admin.WritePollsCSV(&content, polls) // A write to a buffer does not fail.
	return document{contentType: "text/csv; charset=utf-8", content: content.Bytes()}
}
