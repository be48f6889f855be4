package gateway

import (
	"bytes"
	"crypto/tls"
	"sync"
	"time"
)

const (
	// ticketPrefix precedes a ticket in TLS messages, so that the gate finds it without parsing the ClientHello.
	ticketPrefix = "galemeet"
	ticketBytes  = 16
	// ticketLabel is a private label of RFC 5705.
	ticketLabel = "EXPERIMENTAL galemeet reconnection ticket"
)

// reconnectionTickets recognizes a member's reconnection before the TLS handshake, by the session ticket in its ClientHello.
// A ticket only names the connection that received it: it has no key, and resumes no TLS session. It is safe for concurrent use.
type reconnectionTickets struct {
	// retention is how long a ticket outlasts its connection.
	retention time.Duration
	// tickets has, as its keys, the unused tickets of the connections that have joined.
	tickets sync.Map
}

// computeTicket returns the ticket of a connection, or "" without TLS 1.3.
func computeTicket(state *tls.ConnectionState) string {
	if state == nil || state.Version < tls.VersionTLS13 {
		return ""
	}
	// The export fails only for earlier versions of TLS.
	ticket, _ := state.ExportKeyingMaterial(ticketLabel, nil, ticketBytes)
	return string(ticket)
}

func (t *reconnectionTickets) addTicket(ticket string) { t.tickets.Store(ticket, nil) }

// expireTicket follows the end of the ticket's connection.
func (t *reconnectionTickets) expireTicket(ticket string) {
	time.AfterFunc(t.retention, func() { t.tickets.Delete(ticket) })
}

// redeemTicket reports whether clientHello has a valid ticket. Each is valid once, so that no member can displace all newcomers.
func (t *reconnectionTickets) redeemTicket(clientHello []byte) bool {
	// The server name may contain the prefix too, but the extension with the ticket is the last one.
	_, ticket, _ := bytes.Cut(clientHello[max(bytes.LastIndex(clientHello, []byte(ticketPrefix)), 0):], []byte(ticketPrefix))
	_, isValid := t.tickets.LoadAndDelete(string(ticket[:min(len(ticket), ticketBytes)]))
	return isValid
}
