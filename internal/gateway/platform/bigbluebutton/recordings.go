package bigbluebutton

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"maps"
	"math"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

const (
	// playbackLifetime is short, because a platform requests the links whenever it shows them.
	playbackLifetime = 24 * time.Hour
	// maxPageSize is the API's largest limit of getRecordings.
	maxPageSize = 100
)

// metadataKeyPattern matches the keys that are valid XML names.
var metadataKeyPattern = regexp.MustCompile(`^[a-zA-Z][\w-]*$`)

// recordIDPrefixPattern matches an incomplete result of formatInternalID, whose lesson ID has 13 digits.
var recordIDPrefixPattern = regexp.MustCompile(`^([0-9a-f]{1,40}|[0-9a-f]{40}-\d{0,12})$`)

// lessonRecording has the recordings of one lesson, in order. The API knows one recording per meeting, so each ready one is a playback format.
type lessonRecording []eventdb.Recording

type recordingInfo struct {
	RecordID          string `xml:"recordID"`
	MeetingID         string `xml:"meetingID"`
	InternalMeetingID string `xml:"internalMeetingID"`
	Name              string `xml:"name"`
	IsPublished       bool   `xml:"published"`
	State             string `xml:"state"`
	StartUnixMs       int64  `xml:"startTime"`
	EndUnixMs         int64  `xml:"endTime"`
	ByteCount         int64  `xml:"size"`
	ParticipantCount  int    `xml:"participants"`
	Metadata          struct {
		Entries []element
	} `xml:"metadata"`
	Formats []playbackFormat `xml:"playback>format"`
}

type playbackFormat struct {
	Type          string `xml:"type"`
	URL           string `xml:"url"`
	LengthMinutes int    `xml:"length"`
}

func (r lessonRecording) listReadyParts() lessonRecording {
	return slices.DeleteFunc(slices.Clone(r), func(part eventdb.Recording) bool { return part.State != eventdb.RecordingReady })
}

func (r lessonRecording) getState() string {
	readyParts := r.listReadyParts()
	if len(readyParts) == 0 {
		return "processing"
	} else if slices.ContainsFunc(readyParts, func(part eventdb.Recording) bool { return part.IsPublished }) {
		return "published"
	}
	return "unpublished"
}

// parseMetadata returns the meta_ parameters without that prefix.
func (r *apiRequest) parseMetadata() map[string]string {
	metadata := map[string]string{}
	for name := range r.parameters {
		if key, isMetadata := strings.CutPrefix(name, "meta_"); isMetadata {
			metadata[strings.ToLower(key)] = r.parameters.Get(name)
		}
	}
	return metadata
}

// buildFilters returns disjoint filters for complete recordIDs, or else for the parameter meetingID, or else for the whole school.
func (r *apiRequest) buildFilters(recordIDs []string) (filters []eventdb.Filter) {
	prefix, externalIDs := r.school.GetIDPrefix(), splitList(r.parameters.Get("meetingID"))
	for _, recordID := range recordIDs {
		_, suffix, _ := strings.Cut(recordID, "-")
		lessonID, _ := strconv.ParseInt(suffix, 10, 64)
		if lessonID > 0 && !slices.ContainsFunc(filters, func(filter eventdb.Filter) bool { return filter.LessonID == lessonID }) {
			filters = append(filters, eventdb.Filter{MeetingIDPrefix: prefix, LessonID: lessonID})
		}
	}
	if len(recordIDs) > 0 {
		return filters
	} else if len(externalIDs) == 0 {
		return []eventdb.Filter{{MeetingIDPrefix: prefix}}
	}
	for _, externalID := range externalIDs {
		// An ID that create refuses has no recordings.
		if meetingID, err := r.mapMeetingID(externalID); err == nil {
			filters = append(filters, eventdb.Filter{MeetingID: meetingID})
		}
	}
	return filters
}

// findRecordings includes failed parts, which can still get media from an isolated recorder.
// With acceptsPrefixes, an entry of the parameter recordID may be the start of an ID.
func (h *handler) findRecordings(request *apiRequest, acceptsPrefixes bool) (recordings []lessonRecording, _ error) {
	recordIDs, indexesByID := splitList(request.parameters.Get("recordID")), map[string]int{}
	filters := request.buildFilters(recordIDs)
	if acceptsPrefixes && slices.ContainsFunc(recordIDs, recordIDPrefixPattern.MatchString) {
		filters = []eventdb.Filter{{MeetingIDPrefix: request.school.GetIDPrefix()}}
	}
	isRequested := func(recordID string) bool {
		return len(recordIDs) == 0 || slices.ContainsFunc(recordIDs, func(entry string) bool {
			return entry == recordID || acceptsPrefixes && strings.HasPrefix(recordID, entry)
		})
	}
	for _, filter := range filters {
		page, err := h.Client.ListRecordings(request.Context(), filter, admin.PageRequest{})
		if err != nil {
			return nil, err
		}
		for _, part := range page.Items {
			recordID := formatInternalID(part.MeetingID, part.LessonID)
			if _, isMapped := request.unmapID(part.MeetingID); !isMapped || !isRequested(recordID) {
				continue
			}
			if index, isKnown := indexesByID[recordID]; isKnown {
				recordings[index] = append(recordings[index], part)
			} else {
				indexesByID[recordID], recordings = len(recordings), append(recordings, lessonRecording{part})
			}
		}
	}
	return recordings, nil
}

func (h *handler) describeRecording(request *apiRequest, recording lessonRecording) (recordingInfo, error) {
	first, readyParts := recording[0], recording.listReadyParts()
	recordID := formatInternalID(first.MeetingID, first.LessonID)
	info := recordingInfo{
		RecordID: recordID, InternalMeetingID: recordID, State: recording.getState(), StartUnixMs: first.StartTime.UnixMilli(), ParticipantCount: first.AttendeeCount,
		Name: cmp.Or(first.Metadata["name"], first.Metadata["title"], first.StartTime.Format("2006-01-02 15:04 MST")),
	}
	info.MeetingID, _ = request.unmapID(first.MeetingID)
	for _, key := range slices.Sorted(maps.Keys(first.Metadata)) {
		if metadataKeyPattern.MatchString(key) {
			info.Metadata.Entries = append(info.Metadata.Entries, element{xml.Name{Local: key}, first.Metadata[key]})
		}
	}
	for index, part := range readyParts {
		link, err := admin.IssuePlaybackLink(request.caller, h.Keyring, request.school.GatewayUrl, &part, playbackLifetime)
		if err != nil {
			return info, err
		}
		format := playbackFormat{"video", link.Link, int(math.Ceil((time.Duration(part.DurationMs) * time.Millisecond).Minutes()))}
		if index > 0 {
			format.Type = fmt.Sprint("video-", index+1)
		}
		info.Formats, info.IsPublished = append(info.Formats, format), info.IsPublished || part.IsPublished
		info.EndUnixMs, info.ByteCount = part.StartTime.UnixMilli()+part.DurationMs, info.ByteCount+part.ByteCount
	}
	return info, nil
}

// selectPage applies the parameters offset and limit. Without both, it returns all recordings.
func selectPage(parameters url.Values, recordings []lessonRecording) ([]lessonRecording, error) {
	offsetText, limitText := parameters.Get("offset"), parameters.Get("limit")
	if offsetText == "" && limitText == "" {
		return recordings, nil
	}
	offset, offsetErr := strconv.Atoi(cmp.Or(offsetText, "0"))
	limit, limitErr := strconv.Atoi(cmp.Or(limitText, strconv.Itoa(maxPageSize)))
	if offsetErr != nil || limitErr != nil || offset < 0 || limit < 1 || limit > maxPageSize {
		return nil, rejectRequest("validationError", "offset is %.40q and limit is %.40q; expected at least 0, and 1 to %d", offsetText, limitText, maxPageSize)
	}
	recordings = recordings[min(offset, len(recordings)):]
	return recordings[:min(limit, len(recordings))], nil
}

func (h *handler) listRecordings(request *apiRequest) (any, error) {
	recordings, err := h.findRecordings(request, true)
	if err != nil {
		return nil, err
	}
	for index, recording := range recordings {
		recordings[index] = slices.DeleteFunc(recording, func(part eventdb.Recording) bool { return part.State == eventdb.RecordingFailed })
	}
	states, metadata := splitList(cmp.Or(request.parameters.Get("state"), "published,unpublished")), request.parseMetadata()
	recordings = slices.DeleteFunc(recordings, func(recording lessonRecording) bool {
		if len(recording) == 0 {
			return true
		}
		for key, value := range metadata {
			if recording[0].Metadata[key] != value {
				return true
			}
		}
		return !slices.Contains(states, recording.getState()) && !slices.Contains(states, "any")
	})
	totalCount := len(recordings)
	if recordings, err = selectPage(request.parameters, recordings); err != nil {
		return nil, err
	}
	infos := make([]recordingInfo, len(recordings))
	for index, recording := range recordings {
		if infos[index], err = h.describeRecording(request, recording); err != nil {
			return nil, err
		}
	}
	return struct {
		status
		Recordings []recordingInfo `xml:"recordings>recording"`
		TotalCount int             `xml:"totalElements"`
	}{newListStatus(len(infos), "noRecordings"), infos, totalCount}, nil
}

// changeRecordings calls applyChange for each part of the recordings in the parameter recordID,
// after checkChange has accepted all of them. So a refused request changes nothing.
func (h *handler) changeRecordings(request *apiRequest, checkChange, applyChange func(*eventdb.Recording) error) error {
	if len(splitList(request.parameters.Get("recordID"))) == 0 {
		return rejectRequest("missingParamRecordID", "recordID is missing")
	}
	recordings, err := h.findRecordings(request, false)
	if len(recordings) == 0 {
		return cmp.Or[error](err, admin.ErrNoSuchRecording)
	}
	parts := slices.Concat(recordings...)
	for _, part := range parts {
		if err := checkChange(&part); err != nil {
			return err
		}
	}
	for _, part := range parts {
		if err := applyChange(&part); err != nil {
			return err
		}
	}
	return nil
}

func (h *handler) applyUpdate(request *apiRequest, update eventdb.RecordingUpdate) error {
	checkUpdate := func(part *eventdb.Recording) error { return admin.CheckMetadataSize(*part, update) }
	return h.changeRecordings(request, checkUpdate, func(part *eventdb.Recording) error {
		return h.Client.UpdateLessonRecordings(request.Context(), request.caller, part, update)
	})
}

func (h *handler) publishRecordings(request *apiRequest) (any, error) {
	if request.parameters.Get("publish") == "" {
		return nil, rejectRequest("missingParamPublish", "publish is missing")
	}
	isPublished, err := parseBoolean(request.parameters, "publish", false)
	if err != nil {
		return nil, err
	}
	return newValueResponse("published", isPublished), h.applyUpdate(request, eventdb.RecordingUpdate{IsPublished: &isPublished})
}

func (h *handler) updateRecordings(request *apiRequest) (any, error) {
	if isProtected, err := parseBoolean(request.parameters, "protect", false); err != nil || isProtected {
		return nil, cmp.Or(err, rejectRestriction("protect", "true"))
	}
	return newValueResponse("updated", true), h.applyUpdate(request, eventdb.RecordingUpdate{Metadata: request.parseMetadata()})
}

func (h *handler) deleteRecordings(request *apiRequest) (any, error) {
	checkDeletion := func(part *eventdb.Recording) error { return h.Client.CheckRecordingStopped(request.Context(), part) }
	return newValueResponse("deleted", true), h.changeRecordings(request, checkDeletion, func(part *eventdb.Recording) error {
		return h.Client.DeleteRecording(request.Context(), request.caller, part)
	})
}
