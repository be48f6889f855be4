// Package web embeds the browser client and its pages.
package web

import (
	"crypto/sha256"
	"embed"
	"fmt"
	"io/fs"
	"net/http"
)

//go:embed *.html *.css *.svg client dashboard page
var files embed.FS

// contentSecurityPolicy allows only the embedded scripts. Clients may connect to any gateway.
const contentSecurityPolicy = "default-src 'self'; connect-src 'self' ws: wss:; img-src 'self' data:; " +
	"object-src 'none'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'"

// NewHandler serves the meeting page at /, and the ES module for other sites below /client/.
func NewHandler() http.Handler {
	fileServer := http.FileServerFS(files)
	entityTag := computeEntityTag()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-cache")
		header.Set("ETag", entityTag)
		// The files are public, and a module import from another origin needs CORS.
		header.Set("Access-Control-Allow-Origin", "*")
		fileServer.ServeHTTP(writer, request)
	})
}

// computeEntityTag hashes all files. Embedded files have no modification time, so without it
// every participant would download them again at every join.
func computeEntityTag() string {
	digest := sha256.New()
	_ = fs.WalkDir(files, ".", func(path string, _ fs.DirEntry, _ error) error {
		// Only a directory cannot be read, and it has no content.
		content, _ := files.ReadFile(path)
		fmt.Fprintf(digest, "%q %q", path, content)
		return nil
	})
	return fmt.Sprintf(`"%x"`, digest.Sum(nil)[:12])
}

// GetMeetingLink returns the page that joins with token. A fragment is never sent to a server or logged.
func GetMeetingLink(gatewayURL, token string) string { return gatewayURL + "/#token=" + token }

// GetDashboardLink returns the operator's dashboard, signed in with a token for the HTTP API.
func GetDashboardLink(gatewayURL, apiToken string) string {
	return gatewayURL + "/dashboard.html#token=" + apiToken
}
