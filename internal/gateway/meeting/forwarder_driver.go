package meeting

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/gateway/forwarderlink"
	"github.com/galewood-learning/galemeet/internal/gateway/forwarding"
	"github.com/galewood-learning/galemeet/internal/ordered"
)

// leaderCallTimeout lets a call pass over one replica that does not answer.
const leaderCallTimeout = 2 * time.Second

// forwarderDriver does the forwarding coordinator's I/O with the forwarders and the global leader.
type forwarderDriver struct {
	*executor
	ctx      context.Context
	services *Services
	media    *forwarding.Coordinator
	listener mediaListener
	// resettingStreams has the forwarder incarnations whose events are dropped until a queued task synchronizes them.
	resettingStreams sync.Map

	assignment *clusterpb.Assignment
	channels   map[uint64]forwarderlink.Channel
}

// mediaListener gets the effects that concern the clients. All its methods but SetAssignment are called in a task.
type mediaListener interface {
	SetAssignment(*clusterpb.Assignment)
	applyAssignment(*clusterpb.Assignment)
	finishAdmission(forwarding.AdmissionResult)
	notifyMember(forwarding.MemberMessage)
	closeTimedOutClients()
	announceSpeaker(index uint32)
	observeUplinkOutage(index uint32)
}

// HandleForwarderEvents implements forwarderlink.Handler. One task handles them, so that their effects share a message too.
func (d *forwarderDriver) HandleForwarderEvents(incarnation uint64, events ...*clusterpb.Event) {
	if d.isQueueFull() {
		d.HandleStreamReset(incarnation)
		return
	}
	d.queueTask(func() {
		for _, event := range events {
			d.media.HandleEvent(d.now, incarnation, event)
		}
	})
}

// HandleStreamReset implements forwarderlink.Handler.
func (d *forwarderDriver) HandleStreamReset(incarnation uint64) {
	if _, isQueued := d.resettingStreams.LoadOrStore(incarnation, struct{}{}); isQueued {
		return
	}
	d.queueTask(func() {
		d.resettingStreams.Delete(incarnation)
		// The commands up to here belong to the old stream.
		d.flush()
		if channel := d.channels[incarnation]; channel != nil {
			channel.Resume()
			d.media.HandleStreamReset(d.now, incarnation)
		}
	})
}

// updateChannels keeps one channel per forwarder of the assignment.
func (d *forwarderDriver) updateChannels(assignment *clusterpb.Assignment) {
	if d.assignment = assignment; d.channels == nil {
		d.channels = map[uint64]forwarderlink.Channel{}
	}
	for incarnation, channel := range d.channels {
		if !slices.ContainsFunc(d.assignment.Forwarders, func(assigned *clusterpb.AssignedForwarder) bool { return assigned.Node.Incarnation == incarnation }) {
			channel.Close()
			delete(d.channels, incarnation)
		}
	}
	for _, assigned := range d.assignment.Forwarders {
		if d.channels[assigned.Node.Incarnation] == nil {
			d.channels[assigned.Node.Incarnation] = d.services.Forwarders.OpenChannel(assigned.Node, assignment.MeetingId, d)
		}
	}
}

func (d *forwarderDriver) closeChannels() {
	for _, channel := range ordered.Entries(d.channels) {
		channel.Close()
	}
}

// flush performs the coordinator's effects, including those that its admissions cause.
func (d *forwarderDriver) flush() {
	for {
		effects := d.media.Flush(d.now)
		d.performEffects(&effects)
		if len(effects.Admissions) == 0 {
			return
		}
		for _, result := range effects.Admissions {
			d.listener.finishAdmission(result)
		}
	}
}

func (d *forwarderDriver) performEffects(effects *forwarding.Effects) {
	d.sendCommands(effects.Commands)
	for _, notification := range effects.Messages {
		d.listener.notifyMember(notification)
	}
	for _, index := range effects.Speakers {
		d.listener.announceSpeaker(index)
	}
	for _, index := range effects.UplinkOutages {
		d.listener.observeUplinkOutage(index)
	}
	if effects.Extension != nil {
		request := effects.Extension
		d.services.System.StartTask(func() { d.extendAssignment(request) })
	}
	for _, incarnation := range effects.Stopped {
		current := d.assignment
		d.services.System.StartTask(func() { d.confirmStopped(incarnation, current) })
	}
	for _, path := range effects.FailedPaths {
		d.services.Cluster.ReportFailedPath(path)
	}
	for _, incarnation := range effects.TimedOutForwarders {
		meetingID := d.assignment.MeetingId
		d.services.System.StartTask(func() { d.reportTimedOutForwarder(meetingID, incarnation) })
	}
	if len(effects.TimedOutForwarders) > 0 && d.services.IsZonePartitioned != nil && d.services.IsZonePartitioned() {
		d.queueTask(d.listener.closeTimedOutClients)
	}
	if effects.WakeTime != 0 {
		d.requestWake(effects.WakeTime)
	}
}

// sendCommands sends one message to each forwarder, so that a failover admits the meeting's members together.
func (d *forwarderDriver) sendCommands(commands []*clusterpb.Command) {
	for len(commands) > 0 {
		incarnation := commands[0].ForwarderIncarnation
		var selected []*clusterpb.Command
		commands = slices.DeleteFunc(commands, func(command *clusterpb.Command) bool {
			if command.ForwarderIncarnation == incarnation {
				selected = append(selected, command)
			}
			return command.ForwarderIncarnation == incarnation
		})
		if channel := d.channels[incarnation]; channel != nil {
			channel.Send(selected...)
		}
	}
}

func (d *forwarderDriver) extendAssignment(request *clusterpb.ExtendAssignmentRequest) {
	ctx, cancel := context.WithTimeout(d.ctx, leaderCallTimeout)
	defer cancel()
	response, err := d.services.Leader.ExtendAssignment(ctx, request)
	d.queueTask(func() {
		if assignment := response.GetAssignment(); assignment != nil {
			d.listener.applyAssignment(assignment)
		}
		d.media.HandleExtension(d.now, err == nil, response.GetRefusal())
	})
}

// reportTimedOutForwarder ignores a failure, because the coordinator repeats the report.
func (d *forwarderDriver) reportTimedOutForwarder(meetingID string, incarnation uint64) {
	ctx, cancel := context.WithTimeout(d.ctx, leaderCallTimeout)
	defer cancel()
	response, _ := d.services.Leader.ResolveMeeting(ctx, &clusterpb.ResolveMeetingRequest{MeetingId: meetingID, LookupOnly: true, SilentForwarder: incarnation})
	if assignment := response.GetAssignment(); assignment != nil {
		d.listener.SetAssignment(assignment)
	}
}

// confirmStopped ignores a failure, because the coordinator repeats the confirmation
// while the assignment has the forwarder.
func (d *forwarderDriver) confirmStopped(incarnation uint64, current *clusterpb.Assignment) {
	ctx, cancel := context.WithTimeout(d.ctx, leaderCallTimeout)
	defer cancel()
	response, _ := d.services.Leader.ConfirmStopped(ctx, &clusterpb.ConfirmStoppedRequest{MeetingId: current.MeetingId, Epoch: current.Epoch, OwnerEpoch: current.OwnerEpoch, ForwarderIncarnation: incarnation})
	if assignment := response.GetAssignment(); assignment != nil {
		d.listener.SetAssignment(assignment)
	}
}
