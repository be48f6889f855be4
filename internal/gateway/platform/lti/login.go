package lti

import (
	"crypto/rand"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/platform"
)

// serveLogin redirects the browser to the platform's authorization URL. It stores nothing.
func (h *handler) serveLogin(writer http.ResponseWriter, request *http.Request, school *admin.School) error {
	if err := parsePlatformForm(request, school); err != nil {
		return err
	}
	form := request.Form
	if issuer, clientID := form.Get("iss"), form.Get("client_id"); issuer != school.Lti.Issuer || clientID != "" && clientID != school.Lti.ClientId {
		return platform.NewForbiddenError("iss %.200q with client_id %.100q is not registered for school %q", issuer, clientID, school.Name)
	}
	// A frame can have neither the cookie nor the meeting page. Deep linking needs neither, and must return to its frame.
	if request.Header.Get("Sec-Fetch-Dest") == "iframe" && form.Get("target_link_uri") != platform.FormatURL(school, DeepLinkPattern) {
		return writeFormPage(writer, formPage{platform.FormatURL(school, LoginPattern), "_blank", "Open the meeting in a new window", form})
	}
	authorizationURL, err := url.Parse(school.Lti.AuthorizationUrl)
	if err != nil {
		return err
	}
	cookieValue := rand.Text()
	issued := h.nonces.issueNonce(hashCookieValue(cookieValue), time.Now())
	query := authorizationURL.Query()
	maps.Copy(query, url.Values{
		"scope": {"openid"}, "response_type": {"id_token"}, "response_mode": {"form_post"}, "prompt": {"none"},
		"client_id": {school.Lti.ClientId}, "redirect_uri": {platform.FormatURL(school, LaunchPattern)},
		"login_hint": form["login_hint"], "lti_message_hint": form["lti_message_hint"],
		"state": {issued.id}, "nonce": {issued.formatSigned(school.GetNewestSecret())},
	})
	authorizationURL.RawQuery = query.Encode()
	cookie := newLoginCookie(school, issued)
	cookie.Value, cookie.MaxAge = cookieValue, int(nonceLifetime.Seconds())
	http.SetCookie(writer, cookie)
	writer.Header().Set("Location", authorizationURL.String())
	writer.WriteHeader(http.StatusSeeOther)
	return nil
}

// newLoginCookie returns the cookie, without value and age, that binds a nonce to the browser that has started its login.
func newLoginCookie(school *admin.School, issued nonce) *http.Cookie {
	name := "galemeet-lti-" + issued.id
	if strings.HasPrefix(school.GatewayUrl, "https:") {
		// No other host of the domain can set such a cookie.
		name = "__Host-" + name
	}
	return &http.Cookie{Name: name, Path: "/", Secure: true, HttpOnly: true, SameSite: http.SameSiteNoneMode}
}
