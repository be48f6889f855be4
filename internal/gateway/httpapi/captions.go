package httpapi

import (
	"cmp"
	"fmt"
	"strconv"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/captions"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

func (h *handler) sendCaption(request *apiRequest) (any, error) {
	var caption signaling.Caption
	lessonID, err := request.parseLessonID()
	if err = cmp.Or(err, request.decodeBody(&caption, maxBodyBytes)); err != nil {
		return nil, err
	}
	return h.Admin.SendCaption(request.Context(), request.caller.ID, request.meetingID, lessonID, &caption)
}

func (h *handler) exportCaptions(request *apiRequest) (any, error) {
	lessonID, err := request.parseLessonID("room")
	if err != nil {
		return nil, err
	}
	roomText := cmp.Or(request.URL.Query().Get("room"), "0")
	room, err := strconv.ParseUint(roomText, 10, 8)
	if err != nil || room > signaling.MaxRoomCount {
		return nil, admin.RejectInput(fmt.Errorf("room is %.40q; expected 0 to %d", roomText, signaling.MaxRoomCount))
	}
	cues, err := h.Admin.ListCues(request.Context(), request.meetingID, lessonID, uint8(room))
	return encodeCaptions(cues), err
}

func encodeCaptions(cues []captions.Cue) document {
	return document{contentType: captions.ContentType, content: captions.EncodeWebVTT(cues)}
}
