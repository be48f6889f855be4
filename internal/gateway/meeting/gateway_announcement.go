package meeting

import "github.com/galewood-learning/galemeet/api/signaling"

// announceGateways tells the clients of gateways that have started. Only a short list can grow,
// so a change in a large fleet causes no message.
func (m *Meeting) announceGateways() {
	urls, zones := m.services.Cluster.GetGatewayURLs()
	if len(urls) > m.gatewayCount {
		for client := range m.clients {
			if client.isJoined || client.hasWaited {
				client.send(&signaling.ServerMessage{Gateways: &signaling.GatewayAnnouncement{GatewayURLs: urls, GatewayZones: zones}})
			}
		}
	}
	m.gatewayCount = len(urls)
}
