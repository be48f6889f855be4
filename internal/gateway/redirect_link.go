package gateway

import (
	"net/http"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/web"
)

// serveRedirectLink responds to a link of web.GetRedirectLink with the meeting page, which contains the token.
func (r *router) serveRedirectLink(writer http.ResponseWriter, request *http.Request) {
	token, err := r.keyring.RedeemRedirectTicket(request.URL.Query().Get(web.TicketParameter), time.Now())
	if err != nil {
		web.WriteRefusalPage(writer, request, http.StatusForbidden, &signaling.Error{Code: signaling.CodeTokenExpired, Message: "the ticket has expired or is incomplete"})
		return
	}
	web.WriteMeetingPage(writer, token)
}
