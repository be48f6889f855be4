package lti

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/platform"
)

const (
	resourceLinkType = "ltiResourceLink"
	// responseLifetime is the time that the teacher has to confirm the link.
	responseLifetime = 10 * time.Minute
)

type deepLinkingSettings struct {
	ReturnURL     string          `json:"deep_link_return_url"`
	AcceptedTypes []string        `json:"accept_types"`
	Data          json.RawMessage `json:"data"`
}

type contentItem struct {
	Type   string            `json:"type"`
	Title  string            `json:"title"`
	URL    string            `json:"url"`
	Window map[string]string `json:"window"`
}

type deepLinkingResponse struct {
	jwt.RegisteredClaims
	messageHeader
	// Audience replaces the array that jwt.RegisteredClaims would encode.
	Audience string          `json:"aud"`
	Items    []contentItem   `json:"https://purl.imsglobal.org/spec/lti-dl/claim/content_items"`
	Data     json.RawMessage `json:"https://purl.imsglobal.org/spec/lti-dl/claim/data,omitempty"`
}

// writeDeepLinkingResponse offers the only content of the tool: the link to the course's meeting.
func writeDeepLinkingResponse(writer http.ResponseWriter, school *admin.School, request *message) error {
	settings, secret := request.DeepLinking, school.GetNewestSecret()
	if settings.ReturnURL == "" || !slices.Contains(settings.AcceptedTypes, resourceLinkType) {
		return admin.RejectInput(errors.New("deep_linking_settings needs deep_link_return_url, and ltiResourceLink in accept_types"))
	}
	privateKey, err := x509.ParsePKCS1PrivateKey(secret.PrivateKey)
	if err != nil {
		return err
	}
	token := jwt.NewWithClaims(jwt.SigningMethodRS256, deepLinkingResponse{
		RegisteredClaims: jwt.RegisteredClaims{Issuer: school.Lti.ClientId, IssuedAt: jwt.NewNumericDate(time.Now()), ExpiresAt: jwt.NewNumericDate(time.Now().Add(responseLifetime))},
		messageHeader:    messageHeader{"LtiDeepLinkingResponse", ltiVersion, request.DeploymentID, rand.Text()},
		Audience:         school.Lti.Issuer,
		Items:            []contentItem{{resourceLinkType, "Video meeting", platform.FormatURL(school, LaunchPattern), map[string]string{"targetName": "_blank"}}},
		Data:             settings.Data,
	})
	token.Header["kid"] = secret.Id
	signedToken, err := token.SignedString(privateKey)
	if err != nil {
		return err
	}
	return writeFormPage(writer, formPage{settings.ReturnURL, "_self", "Add this course’s video meeting", url.Values{"JWT": {signedToken}}})
}

// serveKeySet responds with the public keys that verify the school's deep linking responses.
func serveKeySet(writer http.ResponseWriter, _ *http.Request, school *admin.School) error {
	var keySet jose.JSONWebKeySet
	for _, secret := range school.ValidSecrets {
		privateKey, err := x509.ParsePKCS1PrivateKey(secret.PrivateKey)
		if err != nil {
			return err
		}
		keySet.Keys = append(keySet.Keys, jose.JSONWebKey{Key: privateKey.Public(), KeyID: secret.Id, Algorithm: string(jose.RS256), Use: "sig"})
	}
	writer.Header().Set("Content-Type", "application/json")
	return json.NewEncoder(writer).Encode(keySet)
}
