// Package bigbluebutton serves the BigBlueButton API. A meeting of that API is an on-demand lesson, and its createTime is the lesson ID.
package bigbluebutton

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/httpapi"
	"github.com/galewood-learning/galemeet/internal/gateway/platform"
)

// Pattern is the server URL of a school's clients. Canvas requires its last segment.
const Pattern = platform.PatternPrefix + "bigbluebutton/"

const apiVersion = "2.0"

var messageKeys = map[signaling.ErrorCode]string{
	signaling.CodeInvalidRequest: "validationError",
	signaling.CodeForbidden:      "checksumError",
	admin.CodeNotFound:           "notFound",
}

// keyedError has a more specific messageKey than that of its code.
type keyedError struct {
	error
	messageKey string
}

func (e keyedError) Unwrap() error { return e.error }

func rejectRequest(messageKey, format string, arguments ...any) error {
	return keyedError{admin.RejectInput(fmt.Errorf(format, arguments...)), messageKey}
}

// status starts every response.
type status struct {
	ReturnCode string `xml:"returncode"`
	MessageKey string `xml:"messageKey,omitempty"`
	Message    string `xml:"message,omitempty"`
}

var success = status{ReturnCode: "SUCCESS"}

// element is an XML element with a variable name.
type element struct {
	XMLName xml.Name
	Value   string `xml:",chardata"`
}

// newValueResponse returns a successful response with one element.
func newValueResponse(name string, value any) any {
	return struct {
		status
		Element element
	}{success, element{xml.Name{Local: name}, fmt.Sprint(value)}}
}

// apiRequest has a valid checksum.
type apiRequest struct {
	*http.Request
	writer     http.ResponseWriter
	parameters url.Values
	school     *admin.School
	secret     *clusterpb.SchoolSecret
	caller     *auth.Caller
}

type handler struct {
	*platform.Services
	slots *httpapi.RequestSlots
}

// operations return a value for encoding/xml, or nil after they have responded.
var operations = map[string]func(*handler, *apiRequest) (any, error){
	"create":            (*handler).createMeeting,
	"join":              (*handler).joinMeeting,
	"end":               (*handler).endMeeting,
	"isMeetingRunning":  (*handler).checkMeetingRunning,
	"getMeetingInfo":    (*handler).getMeetingInfo,
	"getMeetings":       (*handler).listMeetings,
	"getRecordings":     (*handler).listRecordings,
	"publishRecordings": (*handler).publishRecordings,
	"updateRecordings":  (*handler).updateRecordings,
	"deleteRecordings":  (*handler).deleteRecordings,
}

// NewHandler returns the handler for Pattern.
func NewHandler(services *platform.Services) http.Handler {
	return httpapi.HoldSlots((&handler{services, httpapi.NewRequestSlots()}).ServeHTTP)
}

func (h *handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	_, callName, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/schools/"+request.PathValue("school")), "/api/")
	response, err := h.runCall(callName, writer, request)
	statusCode := http.StatusOK
	switch {
	case err != nil && callName == "join" && isBrowserJoin(request.URL.Query()):
		platform.WriteLaunchError(writer, request, err)
		return
	case err != nil:
		response, statusCode = describeFailure(err)
	case response == nil:
		return
	}
	var body bytes.Buffer
	// Every response has an encoding.
	_ = xml.NewEncoder(&body).EncodeElement(response, xml.StartElement{Name: xml.Name{Local: "response"}})
	admin.FindRequest(request.Context()).BeginResponse(body.Cap())
	writer.Header().Set("Content-Type", "text/xml; charset=utf-8")
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(statusCode)
	admin.FindRequest(request.Context()).WriteContent(writer, writer, body.Bytes())
}

// describeFailure gives a final error status 200, because clients parse no other response.
func describeFailure(err error) (_ status, statusCode int) {
	refusal := httpapi.ConvertError(err)
	keyed, _ := errors.AsType[keyedError](err)
	if statusCode = httpapi.GetStatusCode(refusal); statusCode < http.StatusInternalServerError {
		statusCode = http.StatusOK
	}
	return status{"FAILED", cmp.Or(keyed.messageKey, messageKeys[refusal.Code], "internalError"), refusal.Message}, statusCode
}

func (h *handler) runCall(callName string, writer http.ResponseWriter, httpRequest *http.Request) (any, error) {
	if callName == "" {
		return newValueResponse("version", apiVersion), nil
	}
	runOperation := operations[callName]
	if runOperation == nil {
		return nil, rejectRequest("unsupportedRequest", "the call %.40q is not supported", callName)
	}
	school, err := h.FindSchool(httpRequest)
	if err != nil {
		return nil, err
	}
	parameters, secret, err := authenticateRequest(school, callName, httpRequest)
	if err != nil {
		return nil, err
	}
	request := &apiRequest{httpRequest, writer, parameters, school, secret, school.NewCaller(secret)}
	// The slots protect the capacity for joins.
	if callName != "join" {
		if err := h.slots.AssignSlot(httpRequest, request.caller); err != nil {
			return nil, err
		}
	}
	return runOperation(h, request)
}
