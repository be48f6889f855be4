// Package httpapi serves the HTTP API that api/openapi.yaml describes.
package httpapi

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/jsonunicode"
	"github.com/galewood-learning/galemeet/internal/providerexchange"
)

const (
	// PathPrefix starts every path of the API.
	PathPrefix = "/v1/"

	maxBodyBytes = 64 << 10
	// maxBulkBodyBytes fits admin.MaxPageSize schedules with short policies.
	maxBulkBodyBytes = 1 << 20
	// bodyTimeout replaces the short one of the server once the caller is known. It fits maxBulkBodyBytes at 200 kbps.
	bodyTimeout = 45 * time.Second
	// maxConcurrentRequestCount keeps the API from taking the capacity that joins need.
	maxConcurrentRequestCount = 128
	// minCompressedBytes spares small responses the compressor's allocation.
	minCompressedBytes = 8 << 10
)

var statusCodes = map[signaling.ErrorCode]int{
	signaling.CodeInvalidRequest:    http.StatusBadRequest,
	signaling.CodeInvalidToken:      http.StatusUnauthorized,
	signaling.CodeTokenExpired:      http.StatusUnauthorized,
	signaling.CodeForbidden:         http.StatusForbidden,
	signaling.CodeRecordingDisabled: http.StatusBadRequest,
	admin.CodeNotFound:              http.StatusNotFound,
	signaling.CodeOutcomeUnknown:    http.StatusGatewayTimeout,
}

// Services is what the API uses of its gateway.
type Services struct {
	GetCluster func() *config.Cluster
	Keyring    *auth.Keyring
	// CheckRevocation is admin.Revocations.CheckToken.
	CheckRevocation func(*auth.Caller) error
	// CheckRevocationQuota is admin.Revocations.CheckQuota.
	CheckRevocationQuota func(*auth.Caller, auth.TokenReference) error
	// PublicURL starts every meeting link.
	PublicURL string
	Admin     *admin.Client
	Providers *providerexchange.Monitor
	Logger    *slog.Logger
}

type handler struct {
	Services
	slots *RequestSlots
}

// apiRequest is an authenticated request.
type apiRequest struct {
	*http.Request
	caller *auth.Caller
	// meetingID is the one in the path. An operation may set it to the one in its body, for the log.
	meetingID string
	// target is logged for an operation that concerns no single meeting, node or zone.
	target string
	// listNestedSchoolNames is admin.Client.ListNestedSchoolNames for the caller's prefix. Only its first call reads the store.
	listNestedSchoolNames func() ([]string, error)
}

type operation struct {
	// scope permits the operation. auth.ScopeRead also does if it changes nothing.
	scope auth.Scope
	// run returns a document, a protobuf message or a value for encoding/json.
	run func(*apiRequest) (any, error)
}

// document is a response that is not JSON.
type document struct {
	contentType   string
	content       []byte
	nextPageToken string
}

// NewHandler returns the handler for the paths below PathPrefix.
func NewHandler(services Services) http.Handler {
	h := &handler{services, NewRequestSlots()}
	mux := http.NewServeMux()
	for pattern, selected := range h.listOperations() {
		mux.HandleFunc(pattern, HoldSlots(func(writer http.ResponseWriter, request *http.Request) {
			result, err := h.runOperation(selected, writer, request)
			writeResponse(writer, request, result, err)
		}))
	}
	mux.HandleFunc("GET /v1/openapi.yaml", func(writer http.ResponseWriter, request *http.Request) {
		writeResponse(writer, request, document{contentType: "application/yaml", content: api.OpenAPI}, nil)
	})
	mux.HandleFunc(PathPrefix, func(writer http.ResponseWriter, request *http.Request) {
		writeResponse(writer, request, nil, &signaling.Error{Code: admin.CodeNotFound, Message: "no operation has this method and path; see /v1/openapi.yaml"})
	})
	return mux
}

func (h *handler) runOperation(selected operation, writer http.ResponseWriter, httpRequest *http.Request) (_ any, err error) {
	caller, err := h.authenticate(httpRequest)
	request := &apiRequest{Request: httpRequest, caller: caller, meetingID: httpRequest.PathValue("meeting_id")}
	request.listNestedSchoolNames = sync.OnceValues(func() ([]string, error) {
		return h.Admin.ListNestedSchoolNames(httpRequest.Context(), caller.MeetingIDPrefix)
	})
	if caller != nil && request.isChange() {
		defer func() { h.logChange(request, err) }()
	}
	// The slot comes first, because an authorization can read the store.
	if err == nil {
		err = h.slots.AssignSlot(httpRequest, caller)
	}
	if err == nil {
		err = request.authorize(selected.scope)
	}
	if err != nil {
		return nil, err
	}
	// After an error, the connection has ended or has no timeout.
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(bodyTimeout))
	return selected.run(request)
}

// decodeBody reads one JSON object of at most maxBytes into target. An unknown field is an error.
func (r *apiRequest) decodeBody(target any, maxBytes int64) error {
	body, err := io.ReadAll(http.MaxBytesReader(nil, r.Body, maxBytes))
	if err == nil {
		if err = decodeObject(body, target); err == nil {
			return nil
		}
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return &signaling.Error{Code: signaling.CodeUnavailable, Message: fmt.Sprintf("the request body did not arrive within %v", bodyTimeout)}
	}
	// The library's message names Go types.
	if mismatch, isMismatch := errors.AsType[*json.UnmarshalTypeError](err); isMismatch && mismatch.Field != "" {
		err = fmt.Errorf("%s cannot be the JSON %.40s; see /v1/openapi.yaml", mismatch.Field, mismatch.Value)
	}
	return admin.RejectInput(fmt.Errorf("request body: %w", err))
}

func decodeObject(body []byte, target any) error {
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(body, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	if err := cmp.Or(jsonunicode.Validate(body), decoder.Decode(target)); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.Join(errors.New("data follows the JSON object"), err)
	}
	return nil
}

func encodeResult(result any) (document, error) {
	var content []byte
	var err error
	switch typed := result.(type) {
	case document:
		return typed, nil
	case proto.Message:
		content, err = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(typed)
	default:
		content, err = json.Marshal(result)
	}
	return document{contentType: "application/json", content: append(content, '\n')}, err
}

// GetStatusCode returns the HTTP status of refusal.
func GetStatusCode(refusal *signaling.Error) int {
	return cmp.Or(statusCodes[refusal.Code], http.StatusServiceUnavailable)
}

// ConvertError gives an error without a code signaling.CodeUnavailable.
func ConvertError(err error) *signaling.Error {
	refusal := &signaling.Error{Code: signaling.CodeUnavailable, Message: err.Error()}
	errors.As(err, &refusal)
	return refusal
}

func writeResponse(writer http.ResponseWriter, request *http.Request, result any, err error) {
	header, statusCode := writer.Header(), http.StatusOK
	var response document
	if err == nil {
		response, err = encodeResult(result)
	}
	if err != nil {
		refusal := ConvertError(err)
		if statusCode = GetStatusCode(refusal); statusCode >= http.StatusInternalServerError {
			header.Set("Retry-After", strconv.Itoa(int(refusal.RetryAfterMs/1000)+1))
		} else if statusCode == http.StatusUnauthorized {
			header.Set("WWW-Authenticate", "Bearer")
		}
		// An Error always has an encoding.
		response, _ = encodeResult(map[string]any{"error": refusal})
	}
	admin.FindRequest(request.Context()).BeginResponse(cap(response.content))
	header.Set("Content-Type", response.contentType)
	if response.nextPageToken != "" {
		header.Set(nextPageHeader, response.nextPageToken)
	}
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	body := io.Writer(writer)
	if !request.ProtoAtLeast(1, 1) {
		// Without chunks, only the length shows that a body was truncated. Some proxies use HTTP/1.0.
		header.Set("Content-Length", strconv.Itoa(len(response.content)))
	} else if len(response.content) >= minCompressedBytes && strings.Contains(request.Header.Get("Accept-Encoding"), "gzip") {
		header.Set("Content-Encoding", "gzip")
		compressor, _ := gzip.NewWriterLevel(writer, gzip.BestSpeed) // The level is valid.
		defer compressor.Close()
		body = compressor
	}
	writer.WriteHeader(statusCode)
	admin.FindRequest(request.Context()).WriteContent(writer, body, response.content)
}
