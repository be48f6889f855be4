package scenario

import (
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/link"
	"github.com/galewood-learning/galemeet/internal/yamlfile"
)

const (
	// MaxLayerCount is the number of spatial layers of VP9 L3T1.
	MaxLayerCount = 3
	// maxDuration bounds a run, and with it every per-second series of the checker.
	maxDuration = 48 * time.Hour
	// shareTolerance accepts shares that were rounded to two digits, such as three times 0.33.
	shareTolerance = 0.0101
	// minRepeatPeriod bounds the number of link phases that a repeating change creates.
	minRepeatPeriod = 100 * time.Millisecond
	// maxChurnPerMinute bounds the number of actions that a Poisson process creates.
	maxChurnPerMinute = 600
	// defaultSharedQueue applies to a shared link whose provider has no shared_queue_ms.
	defaultSharedQueue = 100 * time.Millisecond
)

// namePattern admits the names that are valid inside node names, meeting IDs and targets.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,47}$`)

// keyRule lists the keys that one type of link change, event or fault accepts, separated by spaces.
type keyRule struct{ required, optional string }

var (
	linkKeys        = strings.Join(listKeys(listFields(reflect.ValueOf(&LinkFields{}).Elem())), " ") + " added_rtt_ms"
	linkChangeRules = map[string]keyRule{
		ChangeStep:                {"", "at_s start_s hold_s target participant_share " + linkKeys},
		ChangeRandomSteps:         {"hold_s", "start_s end_s restore_hold_s target participant_share " + linkKeys},
		ChangeSharedCapacityCurve: {"target kbps_per_active_member", ""},
		ChangeTCPCrossTraffic:     {"", "at_s start_s end_s hold_s on_s off_s congestion_control direction target participant_share"},
	}
	eventRules = map[string]keyRule{
		EventEnableCameras:          {"at_s publisher_share", "group duration_s spread_s"},
		EventRepeatKeyframeRequests: {"at_s requests_per_s", "group duration_s spread_s participant_share"},
		EventOpenRooms:              {"at_s room_size", "group duration_s spread_s"},
		EventShareScreen:            {"at_s", "group duration_s spread_s"},
		EventPromoteViewer:          {"at_s", "group duration_s spread_s"},
	}
	faultRules = map[string]keyRule{
		FaultKill:             {"at_s target", "restart_after_s disk rack_size"},
		FaultPowerLoss:        {"at_s target restart_after_s", "rack_size"},
		FaultSlowDisk:         {"at_s target delay_ms duration_s", ""},
		FaultAddShard:         {"at_s target", ""},
		FaultPause:            {"at_s target duration_s", "rack_size"},
		FaultPartition:        {"at_s target peer duration_s", "direction rack_size"},
		FaultRollingRestart:   {"at_s target target_count interval_s termination_timeout_s", "restart_after_s rack_size"},
		FaultCPUThrottle:      {"at_s target fraction_of_recent_usage duration_s", "rack_size"},
		FaultDelayLoadReports: {"at_s target delay_ms duration_s", "rack_size"},
	}
)

// validator checks the constraints between fields and fills in the values of omitted ones.
type validator struct {
	*decoder
	scenario      *Scenario
	readTraceFile func(name string) (string, error)

	zoneNames, groupNames, providerNames, linkClassNames []string
}

func (v *validator) validate() {
	s := v.scenario
	if s.Duration > maxDuration {
		v.fail("duration_s", "must be at most %.0f, got %v", maxDuration.Seconds(), s.Duration.Seconds())
	}
	v.validateCluster()
	v.validateMedia()
	v.validateLinks()
	v.validateChurn()
	v.validateRosterChurn()
	v.groupNames = collectNames(s.MeetingGroups, func(group MeetingGroup) string { return group.Name })
	v.checkNames("meeting_groups", v.groupNames)
	for index := range s.MeetingGroups {
		v.validateMeetingGroup(indexPath("meeting_groups", index), &s.MeetingGroups[index])
	}
	for index := range s.LinkChanges {
		v.validateLinkChange(indexPath("link_changes", index), index)
	}
	for index := range s.Events {
		v.validateEvent(indexPath("events", index), &s.Events[index])
	}
	v.validateShards()
	v.validateClusterChanges()
	for index := range s.Faults {
		v.validateFault(indexPath("faults", index), index)
	}
	for _, entry := range s.PassCriteria {
		if _, err := parseCriterion(entry); err != nil {
			v.fail(yamlfile.JoinPath("pass_criteria", entry.Name), "%v", err)
		}
	}
}

func (v *validator) validateCluster() {
	cluster := &v.scenario.Cluster
	if cluster.CoresPerForwarder > 0 && cluster.ForwarderCoreCount > 0 {
		v.fail("cluster.forwarder_core_count", "cannot be combined with cores_per_forwarder")
	}
	v.zoneNames = collectNames(cluster.Zones, func(zone Zone) string { return zone.Name })
	v.checkNames("cluster.zones", v.zoneNames)
	for index := range cluster.Zones {
		zone, path := &cluster.Zones[index], indexPath("cluster.zones", index)
		v.checkChoice(path+".role", zone.Role, RoleHome, RoleOverflow)
		if zone.Role == RoleOverflow && zone.OriginShare > 0 {
			v.fail(path+".origin_share", "must be 0 in an overflow zone, got %v", zone.OriginShare)
		}
		hasInitialCount := v.isPresent(path + ".initial_forwarder_count")
		if hasInitialCount != v.isPresent(path+".remaining_forwarders_start_s") {
			v.fail(path, "initial_forwarder_count and remaining_forwarders_start_s require each other")
		}
		if !hasInitialCount {
			zone.InitialForwarderCount = zone.ForwarderCount
		} else if zone.InitialForwarderCount > zone.ForwarderCount {
			v.fail(path+".initial_forwarder_count", "%d exceeds forwarder_count %d", zone.InitialForwarderCount, zone.ForwarderCount)
		}
	}
	v.checkShareSum("cluster.zones", "origin_share", sumShares(cluster.Zones, getZoneShare))
}

func (v *validator) validateMedia() {
	media := v.scenario.Media
	rates := media.CumulativeLayerKbps
	if len(rates) < 1 || len(rates) > MaxLayerCount {
		v.fail("media.cumulative_layer_kbps", "expected 1 to %d rates, got %d", MaxLayerCount, len(rates))
	}
	for layer := 1; layer < len(rates); layer++ {
		if rates[layer] <= rates[layer-1] {
			v.fail("media.cumulative_layer_kbps", "cumulative rates must increase, got %v after %v", rates[layer], rates[layer-1])
		}
	}
	if media.FrameRate < 1 || media.FrameRate > 240 {
		v.fail("media.frame_rate", "must be between 1 and 240, got %v", media.FrameRate)
	}
	if media.ScreenFrameRate < 1 || media.ScreenFrameRate > 60 {
		v.fail("media.screen_frame_rate", "must be between 1 and 60, got %v", media.ScreenFrameRate)
	}
	if slideKbps := float64(media.SlideBytes) * 8 / 1000 / media.SlideInterval.Seconds(); slideKbps > media.ScreenKbps {
		v.fail("media.slide_bytes", "the slides alone need %.0f kbps, which exceeds screen_kbps %v", slideKbps, media.ScreenKbps)
	}
	if media.MaxPayloadBytes+rtpOverheadBytes > media.MaxDatagramBytes {
		v.fail("media.max_payload_bytes", "%d plus %d bytes of RTP header and authentication tag exceeds max_datagram_bytes %d",
			media.MaxPayloadBytes, rtpOverheadBytes, media.MaxDatagramBytes)
	}
	for index := range v.scenario.Layouts {
		layout := &v.scenario.Layouts[index]
		if path := "layouts." + layout.Name; v.isPresent(path) && layout.MainMaxLayer >= len(rates) {
			v.fail(path+".main_max_layer", "must be below the layer count %d, got %d", len(rates), layout.MainMaxLayer)
		}
		layout.MainMaxLayer = min(layout.MainMaxLayer, len(rates)-1)
	}
}

func (v *validator) validateLinks() {
	s := v.scenario
	v.linkClassNames = collectNames(s.LinkClasses, func(class LinkClass) string { return class.Name })
	for _, class := range s.LinkClasses {
		path := "link_classes." + class.Name
		switch {
		case class.DownlinkKbps == nil && class.TraceFile == "":
			v.fail(path+".downlink_kbps", "required field is missing")
		case class.UplinkKbps == nil:
			v.fail(path+".uplink_kbps", "required field is missing")
		case class.RTT == nil:
			v.fail(path+".rtt_ms", "required field is missing")
		case class.Queue == nil && class.QueueBytes == nil && class.BaseRateQueue == nil:
			v.fail(path, "base_rate_queue_ms, queue_ms or queue_bytes is required")
		case class.BaseRateQueue != nil && (class.Queue != nil || class.QueueBytes != nil):
			v.fail(path+".base_rate_queue_ms", "cannot be combined with queue_ms or queue_bytes")
		}
		v.validateLinkFields(path, class.LinkFields)
	}
	v.checkShareSum("link_classes", "share", sumShares(s.LinkClasses, getLinkClassShare))
	v.providerNames = collectNames(s.ProviderGroups, func(group ProviderGroup) string { return group.Name })
	v.checkNames("provider_groups", v.providerNames)
	v.checkShareSum("provider_groups", "share", sumShares(s.ProviderGroups, getProviderShare))
	for index := range s.ProviderGroups {
		if s.ProviderGroups[index].SharedQueue == 0 {
			s.ProviderGroups[index].SharedQueue = defaultSharedQueue
		}
	}
}

func (v *validator) validateLinkFields(path string, fields LinkFields) {
	if fields.Queue != nil && fields.QueueBytes != nil {
		v.fail(path+".queue_bytes", "cannot be combined with queue_ms")
	}
	if v.isPresent(path + ".queue_discipline") {
		v.checkChoice(path+".queue_discipline", fields.QueueDiscipline, QueueTailDrop, QueueCoDel)
	}
	if burst := fields.MeanLossBurstPackets; burst != nil && burst.Min < 1 {
		v.fail(path+".mean_loss_burst_packets", "must be at least 1, got %v", burst.Min)
	}
	if fields.TraceFile == "" || v.err != nil {
		return
	}
	content, err := v.readTraceFile(fields.TraceFile)
	if err == nil {
		v.scenario.Source.TraceFiles[fields.TraceFile] = content
		v.scenario.traces[fields.TraceFile], err = link.ParseTrace(strings.NewReader(content))
	}
	if err != nil {
		v.fail(path+".trace_file", "%v", err)
	}
}

func (v *validator) validateChurn() {
	churn := v.scenario.Churn
	if rate := max(churn.RejoinsPerMinute, churn.CameraTogglesPerMinute, churn.PageChangesPerMinute, churn.AddressChangesPerMinute); rate > maxChurnPerMinute {
		v.fail("churn", "a rate per participant-minute must be at most %d, got %v", maxChurnPerMinute, rate)
	}
	if interval := churn.MeanSpeakerChangeInterval; interval > 0 && interval < minRepeatPeriod {
		v.fail("churn.mean_speaker_change_interval_s", "must be 0 or at least %v, got %v", minRepeatPeriod.Seconds(), interval.Seconds())
	}
}

func (v *validator) validateMeetingGroup(path string, group *MeetingGroup) {
	if group.Name == AllGroups {
		v.fail(path+".name", "%q is reserved for events that apply to every group", AllGroups)
	}
	if len(group.Size) != 3 || !slices.IsSorted(group.Size) {
		v.fail(path+".size", "expected [min, mode, max] in ascending order, got %v", group.Size)
	}
	layoutNames := collectNames(v.scenario.Layouts, func(layout Layout) string { return layout.Name })
	for _, share := range group.LayoutShares {
		v.checkChoice(path+".layout_shares."+share.Name, share.Name, layoutNames...)
	}
	v.checkShareSum(path+".layout_shares", "share", sumShares(group.LayoutShares, getNamedShare))
	v.checkCurve(path+".arrival_cdf", group.ArrivalCDF, true)
	v.checkCurve(path+".departure_cdf", group.DepartureCDF, true)
	if last := group.ArrivalCDF[len(group.ArrivalCDF)-1]; last.Value != 1 {
		v.fail(path+".arrival_cdf", "the last cumulative share must be 1, got %v", last.Value)
	}
	v.checkStartTime(path+".arrival_cdf", group.ArrivalCDF[0].At)
	v.applyChoice(path+".arrival_unit", &group.ArrivalUnit, UnitParticipant, UnitMeeting)
	v.applyChoice(path+".departure_unit", &group.DepartureUnit, UnitParticipant, UnitMeeting)
	v.applyChoice(path+".media_mode", &group.MediaMode, MediaFull, MediaFirstFrame, MediaNone)
	if group.NoisyMicrophoneShare > 0 && group.OpenMicrophoneShare == 0 {
		v.fail(path+".noisy_microphone_share", "is a share of the open microphones, so it requires open_microphone_share")
	}
	if group.OpenMicrophoneShare > 0 && (group.MediaMode != MediaFull || v.scenario.Media.AudioKbps == 0) {
		v.fail(path+".open_microphone_share", "requires media_mode full and a positive media.audio_kbps")
	}
	if group.MemberArrivalSpread > 0 && group.ArrivalUnit != UnitMeeting {
		v.fail(path+".member_arrival_spread_s", "requires arrival_unit: meeting")
	}
}

func (v *validator) validateLinkChange(path string, index int) {
	change := &v.scenario.LinkChanges[index]
	v.checkKeys(path, change.Type, linkChangeRules)
	v.validateLinkFields(path, change.LinkFields)
	if v.isPresent(path + ".target") {
		v.checkTarget(path+".target", change.Target, map[string][]string{
			TargetProvider: v.providerNames, TargetLinkClass: v.linkClassNames, TargetHost: v.groupNames,
		})
	}
	if v.isPresent(path+".at_s") && v.isPresent(path+".start_s") {
		v.fail(path+".start_s", "cannot be combined with at_s")
	}
	change.Start = max(change.Start, change.At)
	change.At = change.Start
	v.checkStartTime(path, change.Start)
	if !v.isPresent(path + ".end_s") {
		change.End = v.scenario.Duration
	} else if change.End < change.Start {
		v.fail(path+".end_s", "%v is before the start time %v", change.End.Seconds(), change.Start.Seconds())
	}
	if !v.isPresent(path + ".participant_share") {
		change.ParticipantShare = 1
	}
	for _, hold := range []*DurationRange{change.Hold, change.On} {
		if hold != nil && hold.Min < minRepeatPeriod {
			v.fail(path, "hold_s and on_s must be at least %v, got %v", minRepeatPeriod.Seconds(), hold.Min.Seconds())
		}
	}
	switch change.Type {
	case ChangeStep, ChangeRandomSteps:
		if change.LinkFields == (LinkFields{}) && change.AddedRTT == nil {
			v.fail(path, "sets no link field; expected one of %s", strings.ReplaceAll(linkKeys, " ", ", "))
		}
	case ChangeSharedCapacityCurve:
		v.validateSharedCurve(path, index)
	case ChangeTCPCrossTraffic:
		v.applyChoice(path+".congestion_control", &change.CongestionControl, CongestionControlReno, CongestionControlCubic)
		v.applyChoice(path+".direction", &change.Direction, DirectionDownlink, DirectionUplink)
	}
}

func (v *validator) validateSharedCurve(path string, index int) {
	change := v.scenario.LinkChanges[index]
	v.checkCurve(path+".kbps_per_active_member", change.KbpsPerActiveMember, false)
	if len(change.KbpsPerActiveMember) == 0 {
		v.fail(path+".kbps_per_active_member", "must not be empty")
	}
	if change.Target.Kind != TargetProvider {
		v.fail(path+".target", "a shared_capacity_curve requires provider:NAME, got %q", change.Target)
	}
	for _, earlier := range v.scenario.LinkChanges[:index] {
		if earlier.Type == change.Type && earlier.Target == change.Target {
			v.fail(path+".target", "%s already has a shared_capacity_curve", change.Target)
		}
	}
}

func (v *validator) validateEvent(path string, event *Event) {
	v.checkKeys(path, event.Type, eventRules)
	v.checkStartTime(path+".at_s", event.At)
	v.applyChoice(path+".group", &event.Group, append([]string{AllGroups}, v.groupNames...)...)
	if event.Type == EventOpenRooms {
		v.validateRoomEvent(path, event)
	}
	if event.Duration == 0 {
		event.Duration = v.scenario.Duration
	}
	if !v.isPresent(path + ".participant_share") {
		event.ParticipantShare = 1
	}
}

func (v *validator) validateFault(path string, index int) {
	fault := &v.scenario.Faults[index]
	v.checkKeys(path, fault.Type, faultRules)
	v.checkStartTime(path+".at_s", fault.At)
	v.validateFaultTarget(path, fault)
	if fault.Target.Kind == TargetPrevious && (index == 0 || v.scenario.Faults[index-1].At > fault.At) {
		v.fail(path+".target", "previous_target requires a preceding fault with an earlier or equal at_s")
	}
	if fault.Type == FaultPartition {
		v.checkChoice(path+".peer", fault.Peer, append(v.scenario.listShardNames(TargetShard+":"), PeerControlNodes, PeerOtherZones, TargetGlobalControllers)...)
		v.applyChoice(path+".direction", &fault.Direction, DirectionBoth, DirectionInbound, DirectionOutbound)
	}
	if v.isPresent(path + ".disk") {
		v.checkChoice(path+".disk", fault.Disk, DiskEmpty, DiskStale)
		if fault.RestartAfter == nil {
			v.fail(path+".disk", "requires restart_after_s")
		}
	}
}

func (v *validator) validateFaultTarget(path string, fault *Fault) {
	namesByKind := map[string][]string{
		TargetGlobalControllerLeader: nil, TargetGlobalControllerFollower: nil, TargetGlobalControllers: nil,
		TargetZone: v.zoneNames, TargetControlNodes: nil, TargetAllNodes: nil, TargetPrevious: nil,
	}
	for _, kind := range []string{TargetShard, TargetShardLeader, TargetShardFollower} {
		if names := v.scenario.listShardNames(""); len(names) > 0 {
			namesByKind[kind] = names
		}
	}
	// Only store members have a disk.
	if fault.Type != FaultSlowDisk {
		maps.Copy(namesByKind, map[string][]string{
			TargetForwarderWithMostViewers: nil, TargetForwarderReceivingHost: v.groupNames, TargetForwarderRack: v.zoneNames,
			TargetGatewayWithMostMeetings: nil, TargetZoneController: v.zoneNames,
		})
	}
	v.checkTarget(path+".target", fault.Target, namesByKind)
	if (fault.Target.Kind == TargetForwarderRack) != v.isPresent(path+".rack_size") {
		v.fail(path, "the target forwarder_rack:ZONE and rack_size require each other")
	}
	for _, zone := range v.scenario.Cluster.Zones {
		if zone.Name == fault.Target.Name && fault.RackSize > zone.ForwarderCount {
			v.fail(path+".rack_size", "%d exceeds forwarder_count %d of zone %s", fault.RackSize, zone.ForwarderCount, zone.Name)
		}
	}
}
