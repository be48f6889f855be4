package gateway

import (
	"sync"
	"time"
)

const (
	// refusalPeriodGap plus the member timeout without a refusal ends a period, so disconnected members
	// expire between two periods. It exceeds a client's retry interval.
	refusalPeriodGap = 10 * time.Second
	// maxExpiryDeferral ends the protection of disconnected members, because those who have left hold capacity.
	maxExpiryDeferral = 2 * time.Minute
	// refusalReportTime is how long after a refusal the load reports have it. It spans several reports.
	refusalReportTime = 2 * time.Second
)

// refusalPeriod is the latest period in which this gateway, or any one, refused connections that may have been resumes.
// A member's timeout does not run during it. It is safe for concurrent use.
type refusalPeriod struct {
	memberTimeout time.Duration

	mutex              sync.Mutex
	startTime, endTime time.Duration
}

func (p *refusalPeriod) recordRefusal(now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now-p.endTime > p.memberTimeout+refusalPeriodGap {
		p.startTime = now
	}
	p.endTime = now
}

func (p *refusalPeriod) getAvailableSince() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return min(p.endTime, p.startTime+maxExpiryDeferral)
}

// isRefusing returns GatewayLoad.is_refusing_connections.
func (p *refusalPeriod) isRefusing(now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.endTime != 0 && now-p.endTime < refusalReportTime
}
