// Package playback serves a recording's manifest and tracks to the playback page.
package playback

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/captions"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/recording"
)

const (
	// Pattern has the token in the path, because a media element sets no header. A file is manifestName or TRACK.webm.
	Pattern      = "GET /playback/{token}/{file}"
	manifestName = "manifest.json"
	captionsName = "captions.vtt"
	// maxRequestCount bounds the memory of a gateway's playbacks. Each request holds one segment, and at most one index.
	maxRequestCount = 1024
	// cachedIndexCount indexes stay parsed, because a player sends one request per track and seek. One takes about 1 MB per hour.
	cachedIndexCount = 32
	// stallTimeout frees the request of a player whose buffer is full. The player continues with another.
	stallTimeout = 30 * time.Second
)

// Handler is safe for concurrent use.
type Handler struct {
	client          *admin.Client
	keyring         *auth.Keyring
	checkRevocation func(*auth.Claims) *signaling.Error
	logger          *slog.Logger
	requestSlots    *semaphore.Weighted
	// mediaByIndex is keyed by recording ID and index name, whose content never changes. Requests do not modify its values.
	mediaByIndex *lru.Cache[[2]string, *recording.Media]
}

// NewHandler returns the handler for Pattern. checkRevocation is admin.Revocations.CheckMeetingToken.
func NewHandler(client *admin.Client, keyring *auth.Keyring, checkRevocation func(*auth.Claims) *signaling.Error, logger *slog.Logger) *Handler {
	mediaByIndex, _ := lru.New[[2]string, *recording.Media](cachedIndexCount) // It fails only for a size below 1.
	return &Handler{client, keyring, checkRevocation, logger, semaphore.NewWeighted(maxRequestCount), mediaByIndex}
}

// Manifest is what the playback page needs besides the tracks.
type Manifest struct {
	// Title is the metadata entry "title", or else the meeting ID.
	Title     string    `json:"title"`
	StartTime time.Time `json:"start_time"`
	*recording.Index
}

// refusal reaches anybody with a link, so its message names no server. The page translates its code.
type refusal struct {
	statusCode int
	code       signaling.ErrorCode
	message    string
}

func (r *refusal) Error() string { return r.message }

var (
	errInvalidLink = &refusal{http.StatusForbidden, signaling.CodeInvalidToken, "This link is incomplete or no longer valid. Ask your teacher for a new one."}
	errExpiredLink = &refusal{http.StatusForbidden, signaling.CodeTokenExpired, "This link has expired. Ask your teacher for a new one."}
	errNotFound    = &refusal{http.StatusNotFound, admin.CodeNotFound, "This recording is not available."}
	errNotReady    = &refusal{http.StatusConflict, "not_ready", "This recording is not ready yet. Try again a minute after the lesson has ended."}
	errUnavailable = &refusal{http.StatusServiceUnavailable, signaling.CodeUnavailable, "The recording cannot be loaded now. Try again in a minute."}
)

func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Cache-Control", "private, no-cache")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	err := h.serveFile(writer, request)
	if err == nil || request.Context().Err() != nil {
		return
	}
	answer := errUnavailable
	if !errors.As(err, &answer) {
		h.logger.Warn("cannot serve a recording", "error", err)
	}
	writer.Header().Set("Error-Code", string(answer.code))
	http.Error(writer, answer.message, answer.statusCode)
}

func (h *Handler) findRecording(request *http.Request) (*eventdb.Recording, error) {
	recordingID, claims, err := h.keyring.VerifyPlaybackToken(request.PathValue("token"), time.Now())
	if errors.Is(err, auth.ErrExpired) {
		return nil, errExpiredLink
	} else if err != nil {
		return nil, errInvalidLink
	}
	if revocation := h.checkRevocation(claims); revocation != nil && revocation.Code == signaling.CodeUnavailable {
		return nil, errUnavailable
	} else if revocation != nil {
		return nil, errInvalidLink
	}
	found, err := h.client.GetPlayableRecording(request.Context(), recordingID)
	switch {
	case errors.Is(err, admin.ErrNoSuchRecording), err == nil && (!found.IsPublished || found.State == eventdb.RecordingFailed):
		return nil, errNotFound
	case err == nil && found.IndexName == "":
		return nil, errNotReady
	}
	return found, err
}

func (h *Handler) openMedia(ctx context.Context, found *eventdb.Recording, isManifest bool) (*recording.Media, error) {
	key := [2]string{found.ID, found.IndexName}
	if media, isCached := h.mediaByIndex.Get(key); isCached {
		// A restored database can list a deleted recording, whose captions are in the cached index.
		_, err := media.Objects.ReadRange(ctx, found.ID, found.IndexName, 0, 1)
		// OpenRecording requests an index for further segments.
		if err == nil && (!isManifest || !recording.HasUnindexedSegments(ctx, media.Objects, found.ID, found.ByteCount)) {
			return media, nil
		}
	}
	media, err := h.client.OpenRecording(ctx, found)
	if err == nil {
		h.mediaByIndex.Add(key, media)
	}
	return media, err
}

func (h *Handler) serveFile(writer http.ResponseWriter, request *http.Request) error {
	if !h.requestSlots.TryAcquire(1) {
		return errUnavailable
	}
	defer h.requestSlots.Release(1)
	found, err := h.findRecording(request)
	if err != nil {
		return err
	}
	media, err := h.openMedia(request.Context(), found, request.PathValue("file") == manifestName)
	if err != nil {
		return err
	}
	if request.PathValue("file") == captionsName {
		writer.Header().Set("Content-Type", captions.ContentType)
		_, err := writer.Write(captions.EncodeWebVTT(media.Captions))
		return err
	}
	if request.PathValue("file") == manifestName {
		gaps, err := media.ListGaps(request.Context())
		if err != nil {
			return err
		}
		if len(gaps) > len(media.Gaps) {
			h.logger.Warn("a recording has segments that are missing or corrupt in the storage", "recording_id", found.ID)
		}
		index := &recording.Index{DurationMs: media.DurationMs, Gaps: gaps}
		for _, track := range media.Tracks {
			index.Tracks = append(index.Tracks, &recording.IndexedTrack{Track: track.Track, OffsetMs: track.OffsetMs, DurationMs: track.DurationMs})
		}
		writer.Header().Set("Content-Type", "application/json")
		return json.NewEncoder(writer).Encode(Manifest{cmp.Or(found.Metadata["title"], found.MeetingID), found.StartTime, index})
	}
	track := media.FindTrack(recording.TrackName(strings.TrimSuffix(request.PathValue("file"), ".webm")))
	if track == nil {
		return errNotFound
	}
	content, err := media.OpenTrack(request.Context(), track)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "video/webm")
	writer.Header().Set("ETag", strconv.Quote(found.IndexName))
	http.ServeContent(stallLimitedWriter{writer}, request, "", time.Time{}, content)
	return nil
}

// stallLimitedWriter replaces the server's timeout for a whole response with stallTimeout for each write.
type stallLimitedWriter struct{ http.ResponseWriter }

func (w stallLimitedWriter) Write(content []byte) (int, error) {
	// After an error, the connection has ended or has no timeout.
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(stallTimeout))
	return w.ResponseWriter.Write(content)
}
