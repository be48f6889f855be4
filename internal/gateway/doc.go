// Package gateway is the role that clients connect to. It authenticates them, finds the
// gateway that owns their meeting and relays their messages there. For the meetings that
// it owns, it writes the roster and commands the forwarders (package meeting).
//
// Package forwarding admits transports and moves members between forwarders. Packages socket, proxy and forwarderlink
// connect to clients, other gateways and forwarders. Package negotiation has the SDP, platform the adapters for
// learning platforms, and httpapi and admin the HTTP API and what it shares with the operator's commands.
//
// # Overload
//
// Each gateway limits its commits in flight to what the store answers within 0.3 s, and refuses what has waited for 1
// s. A slow leader of the store gets up to 6 s for a commit.
//
// Before the handshake, the gateway recognizes only its own members, by their session tickets, and serves those first.
// It cannot tell another gateway's resuming member from a newcomer: it refuses both, members retry
// sooner, and member_timeout pauses in its meetings for up to 2 minutes. It pauses again only after member_timeout plus
// 10 s without a refusal. An owner lists itself in gateway_urls, so a member whom other gateways refuse also tries it.
// Offers are parsed one per core at a time, so that heartbeats stay on time. New connections wait behind them, and a
// join that has waited there for 2.5 s gets overloaded. galemeet_gateway_shed_connections_total counts the refused
// handshakes.
//
// A gateway is congested until 2 s after a connection has waited for over 100 ms. It then gives up latency and
// post-quantum key exchange to admit more joins:
//
//   - The heartbeat interval is 3 s instead of 1 s, until 5 s after the congestion, and a deferrable roster delta waits
//     for up to 2.9 s instead of 0.9 s.
//   - Commit groups are 60 ms apart instead of 10 ms.
//   - The TLS key exchange is X25519 instead of X25519MLKEM768.
//
// A delta is deferrable if it has only joins and leaves of members who are not teachers and have no source on. A
// gateway sends 250 such messages per second at once. The others replace a heartbeat, in steps of about 100 members.
package gateway
