package connectiontest

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/pion/stun/v4"

	"github.com/galewood-learning/galemeet/internal/config"
)

const (
	// turnProbeTimeout covers TCP, TLS and one request.
	turnProbeTimeout = 4 * time.Second
	stunHeaderBytes  = 20
)

// listUnreachableExternalURLs returns the URLs of the external servers that do not answer this gateway.
func listUnreachableExternalURLs(ctx context.Context, servers []config.TURNServer) []string {
	ctx, cancel := context.WithTimeout(ctx, turnProbeTimeout)
	defer cancel()
	urls := make([]string, len(servers))
	var probes sync.WaitGroup
	for index, server := range servers {
		if server.Name == "" {
			probes.Go(func() {
				if probeTURNServer(ctx, server) != nil {
					urls[index] = server.URL
				}
			})
		}
	}
	probes.Wait()
	return slices.DeleteFunc(urls, func(url string) bool { return url == "" })
}

// probeTURNServer sends an Allocate request without credentials. Every server answers it, whereas Binding is optional.
func probeTURNServer(ctx context.Context, server config.TURNServer) error {
	uri, err := server.ParseURL()
	if err != nil {
		return err
	}
	stream, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(uri.Host, strconv.Itoa(uri.Port)))
	if err != nil {
		return err
	}
	defer stream.Close()
	deadline, _ := ctx.Deadline()
	_ = stream.SetDeadline(deadline)
	if uri.IsSecure() {
		stream = tls.Client(stream, &tls.Config{ServerName: uri.Host})
	}
	if _, err := stream.Write(stun.MustBuild(stun.TransactionID, stun.NewType(stun.MethodAllocate, stun.ClassRequest)).Raw); err != nil {
		return err
	}
	header := make([]byte, stunHeaderBytes)
	if _, err := io.ReadFull(stream, header); err != nil {
		return err
	}
	if !stun.IsMessage(header) {
		return errors.New("the response is no STUN message")
	}
	return nil
}
