package gateway

import (
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/pki"
)

// writeRecorder passes a copy of each write to writes.
type writeRecorder struct {
	net.Conn
	writes chan []byte
}

func (c writeRecorder) Write(content []byte) (int, error) {
	c.writes <- append([]byte(nil), content...)
	return c.Conn.Write(content)
}

func TestClientHelloHasTheTicketOfTheClientsLastConnection(t *testing.T) {
	cluster := config.NewCluster()
	cluster.Directory = t.TempDir()
	require.NoError(t, pki.Generate(cluster.ResolvePath(cluster.SecretsDirectory), []string{"127.0.0.1"}))
	listener, err := listenPublicly(cluster, &Options{ListenAddress: "127.0.0.1:0"}, 10, func() {})
	require.NoError(t, err)
	defer listener.Close()
	connectClient := func(clientConfig *tls.Config) (clientHello []byte, ticket string) {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		writes, readErrors := make(chan []byte, 16), make(chan error)
		go func() {
			// The read also takes the ticket.
			_, err := tls.Client(writeRecorder{connection, writes}, clientConfig).Read(make([]byte, 1))
			readErrors <- err
		}()
		accepted, err := listener.Accept()
		require.NoError(t, err)
		defer accepted.Close()
		_, err = accepted.Write([]byte{0})
		require.NoError(t, err)
		require.NoError(t, <-readErrors)
		state := accepted.(*tls.Conn).ConnectionState()
		require.False(t, state.DidResume)
		return <-writes, computeTicket(&state)
	}
	baseConfig := &tls.Config{InsecureSkipVerify: true, ServerName: "galemeet.example"} //nolint:gosec // The test is not about certificates.
	memberConfig := client.AddSessionCache(baseConfig)
	firstHello, ticket := connectClient(memberConfig)
	listener.tickets.addTicket(ticket)
	require.False(t, listener.tickets.redeemTicket(firstHello))
	secondHello, _ := connectClient(memberConfig)
	for length := range len(secondHello) - 40 {
		require.False(t, listener.tickets.redeemTicket(secondHello[:length]), "the first %d bytes", length)
	}
	require.True(t, listener.tickets.redeemTicket(secondHello))
	require.False(t, listener.tickets.redeemTicket(secondHello), "a second use")
	thirdHello, _ := connectClient(memberConfig)
	require.False(t, listener.tickets.redeemTicket(thirdHello), "the second connection has not joined")

	legacyConfig := client.AddSessionCache(baseConfig)
	legacyConfig.MaxVersion = tls.VersionTLS12
	for range 2 {
		_, ticket = connectClient(legacyConfig)
		require.Empty(t, ticket)
	}
}

func TestTicketOutlastsItsConnectionByTheRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tickets := &reconnectionTickets{retention: 15 * time.Second}
		for delay, isValid := range map[time.Duration]bool{14 * time.Second: true, 16 * time.Second: false} {
			ticket := delay.String()
			tickets.addTicket(ticket)
			time.Sleep(time.Hour)
			tickets.expireTicket(ticket)
			time.Sleep(delay)
			require.Equal(t, isValid, tickets.redeemTicket([]byte(ticketPrefix+ticket)))
		}
	})
}
