// Package lti serves LTI 1.3 launches and deep linking. A course is a meeting, and its roles give teacher, student or viewer.
package lti

import (
	"fmt"
	"net/http"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/platform"
)

// The patterns of the tool's URLs.
const (
	Pattern       = platform.PatternPrefix + "lti/"
	LoginPattern  = Pattern + "login"
	LaunchPattern = Pattern + "launch"
	KeySetPattern = Pattern + "jwks"
	// DeepLinkPattern is only a target_link_uri. Every message is posted to LaunchPattern.
	DeepLinkPattern = Pattern + "deep-link"
)

const maxFormBytes = 64 << 10

type handler struct {
	*platform.Services
	nonces  *NonceStore
	courses *courseStore
	keySets keySetCache
}

// NewHandler returns the handler for Pattern.
func NewHandler(services *platform.Services, nonces *NonceStore) http.Handler {
	h, mux := &handler{Services: services, nonces: nonces, courses: newCourseStore(nonces.Client, services.Client)}, http.NewServeMux()
	for pattern, serveRequest := range map[string]func(http.ResponseWriter, *http.Request, *admin.School) error{
		LoginPattern: h.serveLogin, LaunchPattern: h.serveLaunch, KeySetPattern: serveKeySet,
	} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Cache-Control", "no-store")
			school, err := h.FindSchool(request)
			if err == nil {
				err = serveRequest(writer, request, school)
			}
			if err != nil {
				platform.WriteLaunchError(writer, request, err)
			}
		})
	}
	return mux
}

// parsePlatformForm fills request.Form, if school has an LTI platform.
func parsePlatformForm(request *http.Request, school *admin.School) error {
	if school.Lti == nil {
		return &signaling.Error{Code: admin.CodeNotFound, Message: fmt.Sprintf("school %q has no LTI platform; the operator adds it with galemeet school register", school.Name)}
	}
	request.Body = http.MaxBytesReader(nil, request.Body, maxFormBytes)
	if err := request.ParseForm(); err != nil {
		return admin.RejectInput(err)
	}
	return nil
}
