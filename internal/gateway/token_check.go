package gateway

import (
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
)

// maxTokenCheckBytes exceeds the limit of a token, so that a longer body is refused as invalid.
const maxTokenCheckBytes = 8 << 10

// verifyToken returns the claims also with meeting.ErrTokenExpired, which still permits a resumption.
func (r *router) verifyToken(token string) (auth.Claims, *signaling.Error) {
	return r.verifyTokenWith(token, r.checkRevocation)
}

// verifyJoin is verifyToken for a join, which needs no recent revocations. A resumption ignores the nbf
// claim: the gateway that created the session has accepted a token, and its clock may be ahead of this one's.
func (r *router) verifyJoin(join *signaling.Join) (auth.Claims, *signaling.Error) {
	claims, refusal := r.verifyTokenWith(join.Token, r.registry.services.CheckRevocation)
	if join.Resume && refusal != nil && refusal.Code == signaling.CodeTokenNotYetValid {
		// As an expired token, it starts no session, also not by a later join on this connection.
		claims.ExpiresAt, refusal = time.Unix(1, 0), meeting.ErrTokenExpired
	}
	return claims, refusal
}

func (r *router) verifyTokenWith(token string, checkRevocation func(*auth.Claims) *signaling.Error) (auth.Claims, *signaling.Error) {
	claims, err := r.keyring.VerifyToken(token, time.Now())
	if err == nil || errors.Is(err, auth.ErrExpired) || errors.Is(err, auth.ErrNotYetValid) {
		if refusal := checkRevocation(&claims); refusal != nil {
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
// the token in the request's body, and whether the lesson is recorded. It passes on gatewayURLs, because a refused handshake can carry no list.
func (r *router) checkToken(writer http.ResponseWriter, request *http.Request, gatewayURLs []string) {
	token, err := io.ReadAll(io.LimitReader(request.Body, maxTokenCheckBytes))
	if err != nil {
		http.Error(writer, "cannot read the request body", http.StatusBadRequest)
		return
	}
	claims, refusal := r.verifyToken(string(token))
	// A refusal in the body is final for the page, and a join may still succeed.
	if refusal != nil && refusal.Code == signaling.CodeUnavailable {
		http.Error(writer, refusal.Message, http.StatusServiceUnavailable)
		return
	}
	result := signaling.TokenCheck{Error: refusal}
	if refusal == nil && r.recordingNotices != nil {
		result = r.recordingNotices.describeRecording(&claims)
	}
	// The random index spreads the pages of a failed gateway.
	firstIndex := rand.IntN(max(len(gatewayURLs), 1))
	result.GatewayURLs = slices.Concat(gatewayURLs[firstIndex:], gatewayURLs[:firstIndex])
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	// A failed write means that the client has gone.
	_ = json.NewEncoder(writer).Encode(result)
}
