// Package web embeds the browser client and its pages.
package web

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"embed"
	"fmt"
	"html"
	"io/fs"
	"mime"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
)

//go:embed *.html *.css *.svg service_worker.js client connection_test dashboard locales page player
var files embed.FS

// contentSecurityPolicy allows only the embedded scripts. Clients may connect to any gateway, probe it, send it a beacon and download from it.
const contentSecurityPolicy = "default-src 'self'; connect-src 'self' ws: wss: http://*:*/icon.svg https://*:*/icon.svg http://*:*/v1/signal https://*:*/v1/signal " +
	"http://*:*/lesson-attendance.csv https://*:*/lesson-attendance.csv http://*:*/lesson-polls.csv https://*:*/lesson-polls.csv " +
	"http://*:*/lesson-captions.vtt https://*:*/lesson-captions.vtt; " +
	"img-src 'self' data:; worker-src 'self' blob:; object-src 'none'; base-uri 'none'; form-action 'self'; frame-ancestors 'none'"

// assetPrefix is followed by a build's version, a slash and a file's path.
const assetPrefix = "assets/"

const (
	tokenFragment      = "#token="
	dashboardPath      = "/dashboard.html"
	playbackPath       = "/playback.html"
	connectionTestPath = "/connection-test.html"
	// joinPageName takes the token from a form, because a browser's history database keeps every link that was opened.
	joinPageName     = "join"
	maxJoinFormBytes = 16 << 10
	tokenElement     = `<meta name="galemeet-token" content="`
)

var (
	// referencePattern matches the start of a page's reference to another embedded file.
	referencePattern = regexp.MustCompile(`((?:href|src)=")([\w/]+\.(?:css|js|svg))`)
	// gzipPattern matches an Accept-Encoding header that permits gzip.
	gzipPattern = regexp.MustCompile(`(?i)\bgzip\s*(,|$|;\s*q=(1|0\.0*[1-9]))`)
)

// asset is one file, prepared for responses.
type asset struct {
	contentType         string
	content, compressed []byte
}

// NewHandler serves the meeting page at /, and the ES module for other sites below /client/.
// A page refers to its files by URLs with the build's version, which browsers cache without
// revalidation, so that a returning participant fetches only the page.
func NewHandler() http.Handler {
	assets, version := getAssets()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// Some mail programs encode a link's "#" as "%23".
		if page, token, isEncoded := strings.Cut(request.URL.Path, tokenFragment); isEncoded && (page == "/" || page == dashboardPath || page == playbackPath || page == connectionTestPath) {
			writer.Header().Set("Cache-Control", "no-store")
			http.Redirect(writer, request, page+tokenFragment+url.PathEscape(token), http.StatusSeeOther)
			return
		}
		name, cacheControl := strings.TrimPrefix(request.URL.Path, "/"), "no-cache"
		if versioned, isVersioned := strings.CutPrefix(name, assetPrefix); isVersioned {
			var requestedVersion string
			// During an upgrade, the page may have come from a gateway with another build.
			if requestedVersion, name, _ = strings.Cut(versioned, "/"); requestedVersion == version {
				cacheControl = "public, max-age=31536000, immutable"
			}
		} else if name == "" {
			name = "index.html"
		}
		if name == joinPageName && request.Method == http.MethodPost {
			request.Body = http.MaxBytesReader(writer, request.Body, maxJoinFormBytes)
			WriteMeetingPage(writer, request.PostFormValue("token"))
			return
		}
		found := assets[name]
		if found == nil {
			http.NotFound(writer, request)
			return
		}
		header, body, entityTag := writer.Header(), found.content, version
		if found.compressed != nil && gzipPattern.MatchString(request.Header.Get("Accept-Encoding")) {
			body, entityTag = found.compressed, version+"-gzip"
			header.Set("Content-Encoding", "gzip")
			// ServeContent omits the length of encoded content, and corrects it for a range.
			header.Set("Content-Length", strconv.Itoa(len(body)))
		}
		setContentHeaders(header, found.contentType, cacheControl)
		header.Set("Vary", "Accept-Encoding")
		header.Set("ETag", strconv.Quote(entityTag))
		// The files are public, and a module import from another origin needs CORS.
		header.Set("Access-Control-Allow-Origin", "*")
		// A page with a Cross-Origin-Embedder-Policy needs this for its probe of the gateway.
		header.Set("Cross-Origin-Resource-Policy", "cross-origin")
		http.ServeContent(writer, request, name, time.Time{}, bytes.NewReader(body))
	})
}

func setContentHeaders(header http.Header, contentType, cacheControl string) {
	header.Set("Content-Type", contentType)
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", cacheControl)
}

// WriteMeetingPage responds, at any path, with the page that joins with token.
func WriteMeetingPage(writer http.ResponseWriter, token string) {
	head, tail := splitMeetingPage()
	element := []byte(tokenElement + html.EscapeString(token))
	setContentHeaders(writer.Header(), mime.TypeByExtension(".html"), "no-store")
	writer.Header().Set("Content-Length", strconv.Itoa(len(head)+len(element)+len(tail)))
	for _, part := range [][]byte{head, element, tail} {
		// A failure means that the client has gone.
		_, _ = writer.Write(part)
	}
}

var getAssets = sync.OnceValues(loadAssets)

// splitMeetingPage returns the page before and after tokenElement.
var splitMeetingPage = sync.OnceValues(func() (head, tail []byte) {
	head, tail, _ = bytes.Cut(readPageWithAbsolutePaths("index.html"), []byte(tokenElement))
	return head, tail
})

func readPageWithAbsolutePaths(name string) []byte {
	assets, _ := getAssets()
	return bytes.ReplaceAll(assets[name].content, []byte(`="`+assetPrefix), []byte(`="/`+assetPrefix))
}

// loadAssets returns the embedded files by path, and a hash of all of them.
func loadAssets() (assets map[string]*asset, version string) {
	assets = map[string]*asset{}
	digest := sha256.New()
	_ = fs.WalkDir(files, ".", func(name string, _ fs.DirEntry, _ error) error {
		// Only a directory cannot be read.
		if content, err := files.ReadFile(name); err == nil {
			assets[name] = &asset{contentType: mime.TypeByExtension(path.Ext(name)), content: content}
			fmt.Fprintf(digest, "%q %q", name, content)
		}
		return nil
	})
	version = fmt.Sprintf("%x", digest.Sum(nil)[:8])
	for name, loaded := range assets {
		if path.Ext(name) == ".html" {
			loaded.content = referencePattern.ReplaceAll(loaded.content, []byte("${1}"+assetPrefix+version+"/${2}"))
		}
		var buffer bytes.Buffer
		compressor := gzip.NewWriter(&buffer)
		// A bytes.Buffer returns no error.
		_, _ = compressor.Write(loaded.content)
		_ = compressor.Close()
		loaded.compressed = buffer.Bytes()
	}
	return assets, version
}

// GetMeetingLink returns the page that joins with token. A fragment is never sent to a server or logged.
func GetMeetingLink(gatewayURL, token string) string { return gatewayURL + "/" + tokenFragment + token }

// JoinPath and TicketParameter form the link of GetRedirectLink.
const (
	JoinPath        = "/" + joinPageName
	TicketParameter = "ticket"
)

// GetRedirectLink returns the page that joins with the token of a short-lived ticket.
func GetRedirectLink(gatewayURL, ticket string) string {
	return gatewayURL + JoinPath + "?" + TicketParameter + "=" + ticket
}

// GetDashboardLink returns the operator's dashboard, signed in with a token for the HTTP API.
func GetDashboardLink(gatewayURL, apiToken string) string {
	return gatewayURL + dashboardPath + tokenFragment + apiToken
}

// GetPlaybackLink returns the page that plays the recording of playbackToken.
func GetPlaybackLink(gatewayURL, playbackToken string) string {
	return gatewayURL + playbackPath + tokenFragment + playbackToken
}

// GetConnectionTestLink returns the page that tests a school's network and devices.
func GetConnectionTestLink(gatewayURL, token string) string {
	return gatewayURL + connectionTestPath + tokenFragment + token
}
