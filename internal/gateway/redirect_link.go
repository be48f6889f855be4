package gateway

import (
	"net/http"
	"time"

	"github.com/galewood-learning/galemeet/web"
)

// serveRedirectLink responds to a link of web.GetRedirectLink with the meeting page, which contains the token.
func (r *router) serveRedirectLink(writer http.ResponseWriter, request *http.Request) {
	token, err := r.keyring.RedeemRedirectTicket(request.URL.Query().Get(web.TicketParameter), time.Now())
	if err != nil {
		http.Error(writer, "This link has expired or is incomplete. Open the meeting again from your school's portal.", http.StatusForbidden)
		return
	}
	web.WriteMeetingPage(writer, token)
}
