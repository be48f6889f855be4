package web

import (
	"bytes"
	"fmt"
	"html"
	"mime"
	"net/http"
	"strings"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// refusalElement is the part of refusal.html that takes the error's code and message.
const refusalElement = `data-error-code="">`

// WriteRefusalPage tells the user of a browser why a link opens no meeting. The page translates the code of refusal,
// and shows its message for the school's support. Any other client gets that message as text.
func WriteRefusalPage(writer http.ResponseWriter, request *http.Request, statusCode int, refusal *signaling.Error) {
	if !strings.Contains(request.Header.Get("Accept"), "text/html") {
		writer.Header().Set("Cache-Control", "no-store")
		http.Error(writer, "The meeting cannot be opened: "+refusal.Message+".", statusCode)
		return
	}
	setContentHeaders(writer.Header(), mime.TypeByExtension(".html"), "no-store")
	// A learning platform shows the page in a frame.
	writer.Header().Set("Content-Security-Policy", "default-src 'self'")
	writer.WriteHeader(statusCode)
	element := fmt.Appendf(nil, `data-error-code="%s">%s`, html.EscapeString(string(refusal.Code)), html.EscapeString(refusal.Message))
	// A failure means that the client has gone.
	_, _ = writer.Write(bytes.Replace(readPageWithAbsolutePaths("refusal.html"), []byte(refusalElement), element, 1))
}
