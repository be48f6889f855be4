package bench

import (
	"context"
	"fmt"
	"net/netip"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/loadtest/browser"
)

// startBrowsers starts the real browsers, of which there may be none.
func (r *run) startBrowsers(ctx context.Context) (*browser.Pool, error) {
	keyring, err := auth.LoadClusterKeyring(r.secretsDirectory)
	if err != nil {
		return nil, err
	}
	nodeNames := map[netip.Addr]string{}
	for _, process := range r.cluster.Processes {
		nodeNames[process.Address] = process.Name
	}
	if r.BrowserCount > 0 {
		r.manifest.Notes = append(r.manifest.Notes, fmt.Sprintf("%d Chromium browsers take part, and forwarder_with_most_viewers is the forwarder with the most of them", r.BrowserCount))
	}
	return browser.Start(ctx, browser.Options{
		Count: r.BrowserCount, Plan: r.plan, Settings: r.settings, Keyring: keyring, NodeNames: nodeNames, LogDirectory: r.getLogDirectory(), Writer: r.writer,
	})
}
