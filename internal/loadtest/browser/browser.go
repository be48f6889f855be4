package browser

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/loadtest/generator"
	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const (
	// MinCount is one publisher and one viewer. MaxCount keeps Chromium's processes within one machine.
	MinCount, MaxCount = 2, 64

	maxGroupSize = 4
	// joinInterval separates the joins of a group, which follow the host's.
	joinInterval = time.Second
	startTimeout = time.Minute
)

// Options configures Start.
type Options struct {
	Count int
	Plan  *scenario.Plan
	// Settings has the gateways of a cluster on this machine.
	Settings generator.Settings
	Keyring  *auth.Keyring
	// NodeNames has the name of the server at each address. The browsers reach no other address.
	NodeNames    map[netip.Addr]string
	LogDirectory string
	Writer       *history.Writer
}

// Pool is the browsers of one run.
type Pool struct {
	options  Options
	browsers []*participant
	// start is time 0 of the plan. It is set before started is closed.
	start   time.Time
	started chan struct{}
}

// Start returns when every browser has loaded its page. The caller must call Stop.
func Start(ctx context.Context, options Options) (_ *Pool, err error) {
	meetings := slices.DeleteFunc(slices.Clone(options.Plan.Meetings), func(meeting *scenario.Meeting) bool { return meeting.Group.MediaMode != scenario.MediaFull })
	if len(meetings) == 0 && options.Count > 0 {
		return nil, errors.New("browsers need a meeting group with media_mode full")
	}
	slices.SortStableFunc(meetings, func(a, b *scenario.Meeting) int { return cmp.Compare(len(b.Members), len(a.Members)) })
	pool := &Pool{options: options, started: make(chan struct{})}
	defer func() {
		if err != nil {
			pool.Stop()
		}
	}()
	groupCount := (options.Count + maxGroupSize - 1) / maxGroupSize
	for index := range options.Count {
		group, rank := index%groupCount, index/groupCount
		members := meetings[group%len(meetings)].Members
		joinTime := members[0].Sessions[0].Start + time.Duration(1+rank)*joinInterval
		added, err := startParticipant(pool, index, group, members[rank%len(members)], joinTime)
		if err != nil {
			return nil, fmt.Errorf("start browser %d: %w", index, err)
		}
		pool.browsers = append(pool.browsers, added)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, current := range pool.browsers {
		select {
		case <-current.loaded:
		case <-current.chromium.exited:
			return nil, fmt.Errorf("browser %d ended before it loaded its page; see %s", current.index, current.chromium.logPath)
		case <-ctx.Done():
			return nil, fmt.Errorf("browser %d did not load its page: %w; see %s", current.index, context.Cause(ctx), current.chromium.logPath)
		}
	}
	return pool, nil
}

// SetStartTime fixes time 0 of the plan, and so lets the browsers join.
func (p *Pool) SetStartTime(start time.Time) {
	p.start = start
	close(p.started)
}

func (p *Pool) readClock() time.Duration { return time.Since(p.start) }

// CountBrowsers returns how many browsers last received a datagram from the named forwarder.
func (p *Pool) CountBrowsers(forwarder string) int {
	count := 0
	for _, current := range p.browsers {
		if current.relay.getForwarder() == forwarder {
			count++
		}
	}
	return count
}

// GetUnexpectedExits returns an error for each browser that has ended before Stop.
func (p *Pool) GetUnexpectedExits() error {
	var errs []error
	for _, current := range p.browsers {
		select {
		case <-current.chromium.exited:
			errs = append(errs, fmt.Errorf("browser %d ended; see %s", current.index, current.chromium.logPath))
		default:
		}
	}
	return errors.Join(errs...)
}

// Stop ends every browser and waits for it.
func (p *Pool) Stop() {
	var group sync.WaitGroup
	for _, current := range p.browsers {
		group.Go(current.stop)
	}
	group.Wait()
}
