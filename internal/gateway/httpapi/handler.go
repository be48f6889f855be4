// Package httpapi serves the HTTP API that api/openapi.yaml describes.
package httpapi

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api"
	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/providerexchange"
)

const (
	// PathPrefix starts every path of the API.
	PathPrefix = "/v1/"

	maxBodyBytes = 64 << 10
	// maxConcurrentRequestCount keeps the API from taking the capacity that joins need.
	maxConcurrentRequestCount = 128
	// minCompressedBytes spares small responses the compressor's allocation.
	minCompressedBytes = 8 << 10
)

var statusCodes = map[signaling.ErrorCode]int{
	signaling.CodeInvalidRequest: http.StatusBadRequest,
	signaling.CodeInvalidToken:   http.StatusUnauthorized,
	signaling.CodeTokenExpired:   http.StatusUnauthorized,
	signaling.CodeForbidden:      http.StatusForbidden,
	admin.CodeNotFound:           http.StatusNotFound,
	signaling.CodeOutcomeUnknown: http.StatusGatewayTimeout,
}

type handler struct {
	cluster   *config.Cluster
	keyring   *auth.Keyring
	publicURL string
	leader    clusterpb.GlobalControllerClient
	meetings  *admin.Client
	providers *providerexchange.Monitor
	requests  chan struct{}
}

// apiRequest is an authenticated request.
type apiRequest struct {
	*http.Request
	callerID string
}

// An operation returns a document, a protobuf message or a value for encoding/json.
type operation func(*apiRequest) (any, error)

// document is a response that is not JSON.
type document struct {
	contentType string
	content     []byte
}

// NewHandler returns the handler for the paths below PathPrefix. Meeting links start with publicURL.
func NewHandler(cluster *config.Cluster, keyring *auth.Keyring, publicURL string, leader clusterpb.GlobalControllerClient, meetings *admin.Client, providers *providerexchange.Monitor) http.Handler {
	h := &handler{cluster, keyring, publicURL, leader, meetings, providers, make(chan struct{}, maxConcurrentRequestCount)}
	mux := http.NewServeMux()
	for pattern, run := range h.listOperations() {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			result, err := h.runOperation(run, request)
			writeResponse(writer, request, result, err)
		})
	}
	mux.HandleFunc("GET /v1/openapi.yaml", func(writer http.ResponseWriter, request *http.Request) {
		writeResponse(writer, request, document{"application/yaml", api.OpenAPI}, nil)
	})
	mux.HandleFunc(PathPrefix, func(writer http.ResponseWriter, request *http.Request) {
		writeResponse(writer, request, nil, &signaling.Error{Code: admin.CodeNotFound, Message: "no operation has this method and path; see /v1/openapi.yaml"})
	})
	return mux
}

func (h *handler) runOperation(run operation, request *http.Request) (any, error) {
	token, hasToken := strings.CutPrefix(request.Header.Get("Authorization"), "Bearer ")
	callerID, err := h.keyring.VerifyAPIToken(token, time.Now())
	switch {
	case !hasToken:
		return nil, &signaling.Error{Code: signaling.CodeInvalidToken, Message: "the Authorization header must be Bearer and a token from galemeet token --api"}
	case errors.Is(err, auth.ErrExpired):
		return nil, &signaling.Error{Code: signaling.CodeTokenExpired, Message: err.Error()}
	case err != nil:
		return nil, &signaling.Error{Code: signaling.CodeInvalidToken, Message: err.Error()}
	}
	select {
	case h.requests <- struct{}{}:
		defer func() { <-h.requests }()
		return run(&apiRequest{request, callerID})
	default:
		return nil, &signaling.Error{Code: signaling.CodeOverloaded, Message: fmt.Sprintf("the gateway serves at most %d API requests at once", maxConcurrentRequestCount)}
	}
}

// decodeBody reads one JSON object into target. An unknown field is an error.
func (r *apiRequest) decodeBody(target any) error {
	decoder := json.NewDecoder(http.MaxBytesReader(nil, r.Body, maxBodyBytes))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(target)
	if err == nil {
		if _, err = decoder.Token(); errors.Is(err, io.EOF) {
			return nil
		}
		err = errors.New("data follows the JSON object")
	}
	// The library's message names Go types.
	if mismatch, isMismatch := errors.AsType[*json.UnmarshalTypeError](err); isMismatch && mismatch.Field != "" {
		err = fmt.Errorf("%s cannot be the JSON %.40s; see /v1/openapi.yaml", mismatch.Field, mismatch.Value)
	}
	return admin.RejectInput(fmt.Errorf("request body: %w", err))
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
	return document{"application/json", append(content, '\n')}, err
}

func writeResponse(writer http.ResponseWriter, request *http.Request, result any, err error) {
	header, statusCode := writer.Header(), http.StatusOK
	var response document
	if err == nil {
		response, err = encodeResult(result)
	}
	if err != nil {
		refusal := &signaling.Error{Code: signaling.CodeUnavailable, Message: err.Error()}
		errors.As(err, &refusal)
		if statusCode = cmp.Or(statusCodes[refusal.Code], http.StatusServiceUnavailable); statusCode >= http.StatusInternalServerError {
			header.Set("Retry-After", strconv.Itoa(int(refusal.RetryAfterMs/1000)+1))
		} else if statusCode == http.StatusUnauthorized {
			header.Set("WWW-Authenticate", "Bearer")
		}
		// An Error always has an encoding.
		response, _ = encodeResult(map[string]any{"error": refusal})
	}
	header.Set("Content-Type", response.contentType)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	body := io.Writer(writer)
	if len(response.content) >= minCompressedBytes && strings.Contains(request.Header.Get("Accept-Encoding"), "gzip") {
		header.Set("Content-Encoding", "gzip")
		compressor, _ := gzip.NewWriterLevel(writer, gzip.BestSpeed) // The level is valid.
		defer compressor.Close()
		body = compressor
	}
	writer.WriteHeader(statusCode)
	// A failure means that the caller has gone.
	_, _ = body.Write(response.content)
}
