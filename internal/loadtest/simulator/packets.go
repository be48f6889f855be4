package simulator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/loadtest/generator"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/report"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
	"github.com/galewood-learning/galemeet/internal/loadtest/virtual"
	"github.com/galewood-learning/galemeet/internal/transport/dtls"
	"github.com/galewood-learning/galemeet/internal/transport/udp"
)

// stepDuration is the virtual time between two checks for the end of a run.
const stepDuration = 100 * time.Millisecond

// clientHost implements generator.VirtualCluster.
type clientHost struct {
	*virtual.Process
	cluster *cluster
	// claims is indexed by token.
	claims []auth.Claims
}

// RunPackets runs the scenario with media. It writes a history to directory, which must not hold
// one, and evaluates it as the bench does. Equal options give the same history, byte for byte.
func RunPackets(ctx context.Context, options Options, directory string) (*report.Report, error) {
	options.applyDefaults()
	if _, err := history.ReadManifest(directory); err == nil {
		return nil, fmt.Errorf("history directory %s already holds a run; remove it or choose another one", directory)
	}
	c, err := newCluster(options, true)
	if err != nil {
		return nil, err
	}
	manifest := history.Manifest{
		Scenario: options.Scenario.Source, Seed: options.Seed, Scale: options.Scale, StartTime: virtual.WallClockOrigin,
		Hardware: fmt.Sprintf("simulation with CPU factor %g", options.CPUFactor),
	}
	for _, z := range c.zones {
		manifest.ForwarderCoreCount += z.ForwarderCount * c.getLoopCount()
	}
	plan, err := manifest.BuildPlan()
	if err != nil {
		return nil, err
	}
	if c.writer, err = history.NewWriter(directory, "cluster"); err != nil {
		return nil, err
	}
	err = c.runClients(ctx, plan, directory)
	manifest.Notes = c.faults.notes
	if err := errors.Join(err, c.writer.Close(), history.WriteManifest(directory, manifest)); err != nil {
		return nil, err
	}
	return report.Evaluate(directory)
}

func (c *cluster) runClients(ctx context.Context, plan *scenario.Plan, directory string) (err error) {
	for _, planned := range plan.Meetings {
		c.store.recordedMeetings[planned.ID] = planned
	}
	host := &clientHost{Process: c.NewChild(), cluster: c}
	options := generator.Options{Plan: plan, Virtual: host, Settings: generator.Settings{HistoryDirectory: directory, GatewayURLs: map[string][]string{}}}
	for _, z := range c.zones {
		for index := range z.ForwarderCount {
			options.ForwarderNames = append(options.ForwarderNames, z.getForwarderName(index))
		}
		for index := 0; index < z.GatewayCount && z.Role == scenario.RoleHome; index++ {
			options.GatewayURLs[z.Name] = append(options.GatewayURLs[z.Name], gatewayURLPrefix+z.getGatewayName(index))
		}
	}
	clients, err := generator.New(options)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer c.stop()
	defer cancel()
	c.faults.findHostForwarder = func(target scenario.Target) string {
		status := clients.CollectStatus()
		return cmp.Or(status.RankCandidates(target)...)
	}
	c.onZoneStart = func(zoneName string) { host.probeZone(ctx, zoneName, options.GatewayURLs) }
	c.start()
	isRunning := true
	clients.StartVirtual(ctx, func(result error) { isRunning, err = false, result })
	for isRunning {
		c.RunUntil(c.GetTime() + stepDuration)
	}
	c.store.recordSnapshot()
	for _, violation := range c.counters.violations {
		c.writer.WriteRun(&history.HarnessError{At: c.GetTime(), Message: violation})
	}
	return errors.Join(err, ctx.Err())
}

// probeZone runs meetings that are pinned to a zone until one renders a picture.
func (h *clientHost) probeZone(ctx context.Context, zoneName string, gatewayURLs map[string][]string) {
	probeContext, cancel := context.WithCancel(ctx)
	options := generator.Options{Virtual: h, Settings: generator.Settings{GatewayURLs: gatewayURLs, PinnedZone: zoneName, MeetingIDPrefix: fmt.Sprintf("overflow-%d-", len(h.claims))}}
	options.OnPicture = func() {
		if probeContext.Err() == nil {
			h.cluster.writer.WriteRun(&history.OverflowEvent{At: h.GetTime(), Zone: zoneName, Step: history.OverflowProbeRendered})
		}
		cancel()
	}
	// Neither call can fail: the scenario is a constant, and the generator opens no file.
	options.Plan, _ = history.Manifest{Scenario: scenario.OverflowProbe, Seed: 1, Scale: 1}.BuildPlan()
	probe, _ := generator.New(options)
	probe.StartVirtual(probeContext, func(error) {
		if probeContext.Err() == nil {
			h.probeZone(ctx, zoneName, gatewayURLs)
		}
		cancel()
	})
}

func (h *clientHost) IssueToken(claims auth.Claims) (string, error) {
	h.claims = append(h.claims, claims)
	return strconv.Itoa(len(h.claims) - 1), nil
}

func (h *clientHost) getClaims(token string) auth.Claims {
	index, _ := strconv.Atoi(token) // IssueToken wrote it.
	return h.claims[index]
}

func (h *clientHost) ListenUDP(options udp.Options) (udp.Socket, error) {
	return h.cluster.network.Listen(h.Process, options), nil
}

func (h *clientHost) StartHandshake(config dtls.Config, timeout time.Duration, onEnd func(dtls.Result, error)) dtls.Exchange {
	return h.Process.StartHandshake(config, timeout, onEnd, func(_ bool, step func()) { h.Post(0, step) })
}

func (h *clientHost) IsGatewayListening(gatewayURL string) bool {
	return h.findGateway(gatewayURL) != nil
}

func (h *clientHost) WaitForGateway(gatewayURL string, onRunning func()) {
	if g := h.findGateway(gatewayURL); g != nil {
		g.Post(0, func() { h.StartTask(onRunning) })
	}
}

func (h *clientHost) ConnectGateway(gatewayURL string, clientEnd generator.VirtualPeer) generator.VirtualPeer {
	if g := h.findGateway(gatewayURL); g != nil {
		return g.acceptConnection(clientEnd, h.getClaims)
	}
	return nil
}

func (h *clientHost) findGateway(gatewayURL string) *gateway {
	for _, z := range h.cluster.zones {
		if n := z.findNode(strings.TrimPrefix(gatewayURL, gatewayURLPrefix)); n != nil {
			return n.gateway
		}
	}
	return nil
}
