package gateway

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
)

// maxTokenCheckBytes exceeds the limit of a token, so that a longer body is refused as invalid.
const maxTokenCheckBytes = 8 << 10

// verifyToken returns the claims also with meeting.ErrTokenExpired, which still permits a resumption.
func (r *router) verifyToken(token string) (auth.Claims, *signaling.Error) {
	claims, err := r.keyring.VerifyToken(token, time.Now())
	if err == nil || errors.Is(err, auth.ErrExpired) {
		if refusal := r.registry.services.CheckRevocation(&claims); refusal != nil {
			return claims, refusal
		}
	}
	switch {
	case err == nil:
		return claims, nil
	case errors.Is(err, auth.ErrExpired):
		return claims, meeting.ErrTokenExpired
	case errors.Is(err, auth.ErrNotYetValid):
		return claims, &signaling.Error{Code: signaling.CodeTokenNotYetValid, Message: err.Error()}
	default:
		return claims, &signaling.Error{Code: signaling.CodeInvalidToken, Message: err.Error()}
	}
}

// checkToken tells the meeting page, before it starts the camera, whether a join would refuse
// the token in the request's body, and whether the lesson is recorded.
func (r *router) checkToken(writer http.ResponseWriter, request *http.Request) {
	token, err := io.ReadAll(io.LimitReader(request.Body, maxTokenCheckBytes))
	if err != nil {
		http.Error(writer, "cannot read the request body", http.StatusBadRequest)
		return
	}
	claims, refusal := r.verifyToken(string(token))
	result := signaling.TokenCheck{Error: refusal}
	if refusal == nil && r.recordingNotices != nil {
		result = r.recordingNotices.describeRecording(&claims)
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	// A failed write means that the client has gone.
	_ = json.NewEncoder(writer).Encode(result)
}
