package meeting

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// The global leader moves a meeting out of a zone that it does not reach once most members report a media
// timeout. It cannot tell this owner, whose remaining clients would continue as a second group.

// zoneRedirectionInterval spares a client that reaches only this zone repeated reconnections.
const zoneRedirectionInterval = 10 * time.Second

// ErrZonePartitioned ends a connection. The client's resume in another zone takes its
// report of a media timeout to the global leader, and finds the meeting if that has moved.
var ErrZonePartitioned = &signaling.Error{
	Code: signaling.CodeOutcomeUnknown, OtherZone: true, Message: "this gateway's zone is cut off from the others; use a gateway of another zone",
}

func (m *Meeting) closeTimedOutClients() {
	for client := range sortClients(m.clients) {
		if client.hasReportedMediaTimeout && client.isJoined && m.media.HasMediaTimeout(m.now, client.session.index) {
			m.closeClient(client, ErrZonePartitioned)
		}
	}
}

// redirectMinority sends all clients to another zone if the meeting may have moved. Their media
// continues meanwhile, so it costs only a reconnection if the others have merely crashed.
func (m *Meeting) redirectMinority() {
	if !m.media.HasLostMostClients(m.now) || m.services.MayBePartitioned == nil || !m.services.MayBePartitioned() {
		return
	}
	for client := range sortClients(m.clients) {
		if client.isJoined && m.now >= client.session.nextZoneRedirectionTime {
			client.session.nextZoneRedirectionTime = m.now + zoneRedirectionInterval
			m.closeClient(client, ErrZonePartitioned)
		}
	}
}
