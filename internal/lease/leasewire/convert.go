// Package leasewire connects the lease state machines to the network: it sends and
// receives their datagrams, and converts their types to and from protobuf.
package leasewire

import (
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lease"
)

// EncodeView returns the wire form of view, which aliases its contents.
func EncodeView(view lease.View) *clusterpb.FenceView {
	return &clusterpb.FenceView{Version: view.Version, ActiveIncarnations: view.ActiveIncarnations, ZoneFences: view.ZoneFences}
}

// DecodeView is the inverse of EncodeView.
func DecodeView(view *clusterpb.FenceView) lease.View {
	return lease.View{Version: view.GetVersion(), ActiveIncarnations: view.GetActiveIncarnations(), ZoneFences: view.GetZoneFences()}
}

// EncodeReport returns the wire form of report.
func EncodeReport(report lease.Report) *clusterpb.VoterReport {
	encoded := &clusterpb.VoterReport{
		BootId: report.BootID, ConfigVersion: report.ConfigVersion, ViewVersion: report.ViewVersion, Recovered: report.IsRecovered,
		CanGrant: report.CanGrant, BootGrantRemainingNs: int64(report.BootGrantRemaining), SilentIncarnations: report.SilentIncarnations,
	}
	for _, grant := range report.FencedGrants {
		encoded.FencedGrants = append(encoded.FencedGrants,
			&clusterpb.VoterReport_FencedGrant{Incarnation: grant.Incarnation, RemainingNs: int64(grant.Remaining)})
	}
	for _, suspicion := range report.Suspicions {
		encoded.Suspicions = append(encoded.Suspicions,
			&clusterpb.VoterReport_Suspicion{Incarnation: suspicion.Incarnation, Overdue: suspicion.IsOverdue})
	}
	for _, failure := range report.PathFailures {
		encoded.PathFailures = append(encoded.PathFailures,
			&clusterpb.VoterReport_PathFailure{Source: failure.Source, Kind: uint32(failure.Kind), Target: failure.Target, DurationNs: int64(failure.Duration)})
	}
	for _, status := range report.Zones {
		encoded.Zones = append(encoded.Zones, &clusterpb.VoterReport_ZoneStatus{
			Zone: status.Zone, FenceVersion: status.FenceVersion,
			FencedGrantRemainingNs: int64(status.FencedGrantRemaining), Overdue: status.IsOverdue,
		})
	}
	return encoded
}

// DecodeReport is the inverse of EncodeReport.
func DecodeReport(encoded *clusterpb.VoterReport) lease.Report {
	report := lease.Report{
		BootID: encoded.GetBootId(), ConfigVersion: encoded.GetConfigVersion(), ViewVersion: encoded.GetViewVersion(), IsRecovered: encoded.GetRecovered(),
		CanGrant: encoded.GetCanGrant(), BootGrantRemaining: time.Duration(encoded.GetBootGrantRemainingNs()),
		SilentIncarnations: encoded.GetSilentIncarnations(),
	}
	for _, grant := range encoded.GetFencedGrants() {
		report.FencedGrants = append(report.FencedGrants,
			lease.FencedGrant{Incarnation: grant.GetIncarnation(), Remaining: time.Duration(grant.GetRemainingNs())})
	}
	for _, suspicion := range encoded.GetSuspicions() {
		report.Suspicions = append(report.Suspicions,
			lease.Suspicion{Incarnation: suspicion.GetIncarnation(), IsOverdue: suspicion.GetOverdue()})
	}
	for _, failure := range encoded.GetPathFailures() {
		report.PathFailures = append(report.PathFailures, lease.PathFailureReport{
			Source: failure.GetSource(), Path: lease.Path{Kind: lease.PathKind(failure.GetKind()), Target: failure.GetTarget()}, Duration: time.Duration(failure.GetDurationNs()),
		})
	}
	for _, status := range encoded.GetZones() {
		report.Zones = append(report.Zones, lease.ZoneStatus{
			Zone: status.GetZone(), FenceVersion: status.GetFenceVersion(),
			FencedGrantRemaining: time.Duration(status.GetFencedGrantRemainingNs()), IsOverdue: status.GetOverdue(),
		})
	}
	return report
}
