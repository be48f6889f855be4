package httpapi

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

func (h *handler) listRecordings(request *apiRequest) (any, error) {
	filter, selection, err := request.parseAttendanceQuery()
	if err != nil {
		return nil, err
	}
	page, err := h.Admin.ListRecordings(request.Context(), filter, selection)
	return describePage("recordings", page), err
}

// bindRecording returns an operation on the recording in the path. One outside the caller's prefix does not exist.
func (h *handler) bindRecording(run func(*apiRequest, *eventdb.Recording) (any, error)) func(*apiRequest) (any, error) {
	return func(request *apiRequest) (any, error) {
		target, err := h.Admin.GetRecording(request.Context(), request.PathValue("recording_id"))
		if err != nil {
			return nil, err
		}
		request.target = target.ID
		if err := request.authorizeMeeting(target.MeetingID); admin.HasErrorCode(err, signaling.CodeForbidden) {
			return nil, admin.ErrNoSuchRecording
		} else if err != nil {
			return nil, err
		}
		return run(request, target)
	}
}

func describeRecording(_ *apiRequest, target *eventdb.Recording) (any, error) { return target, nil }

func (h *handler) updateRecording(request *apiRequest, target *eventdb.Recording) (any, error) {
	var update eventdb.RecordingUpdate
	if err := request.decodeBody(&update, maxBodyBytes); err != nil {
		return nil, err
	}
	return h.Admin.UpdateRecording(request.Context(), request.caller, target, update)
}

func (h *handler) deleteRecording(request *apiRequest, target *eventdb.Recording) (any, error) {
	return signaling.Empty{}, h.Admin.DeleteRecording(request.Context(), request.caller, target)
}

func (h *handler) shareRecording(request *apiRequest, target *eventdb.Recording) (any, error) {
	body := struct {
		LifetimeSeconds uint32 `json:"lifetime_s"`
	}{uint32(admin.DefaultPlaybackLifetime.Seconds())}
	if request.ContentLength != 0 {
		if err := request.decodeBody(&body, maxBodyBytes); err != nil {
			return nil, err
		}
	}
	return h.Admin.ShareRecording(request.Context(), request.caller, h.Keyring, h.PublicURL, target, time.Duration(body.LifetimeSeconds)*time.Second)
}
