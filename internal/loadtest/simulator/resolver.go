package simulator

import (
	"errors"
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/gateway/lookupqueue"
	"github.com/galewood-learning/galemeet/internal/globalcontroller/core"
	"github.com/galewood-learning/galemeet/internal/placement"
)

var errUncommittedLookup = errors.New("the meeting's assignment is being written")

// resolver models a gateway's calls of ResolveMeeting and LookUpMeetings, around the production queue.
type resolver struct {
	caller *node
	// resolutions has the requests without an answer.
	resolutions map[resolutionKey]*resolution
	lookups     lookupqueue.Queue[*resolution]
}

// resolutionKey is equal for the requests that share an answer.
type resolutionKey struct {
	meetingID, silentParticipantID string
	isLookup                       bool
}

type resolution struct {
	request *clusterpb.ResolveMeetingRequest
	replies []core.Reply
}

// lookupResult has the arguments of a core.Reply.
type lookupResult struct {
	response *clusterpb.AssignmentResponse
	err      error
}

func newResolver(caller *node) *resolver {
	return &resolver{caller: caller, resolutions: map[resolutionKey]*resolution{}}
}

func getResolutionKey(request *clusterpb.ResolveMeetingRequest) resolutionKey {
	return resolutionKey{request.MeetingId, request.SilentParticipantId, request.LookupOnly}
}

// resolveMeeting asks the leader, once for concurrent requests about one meeting.
func (r *resolver) resolveMeeting(request *clusterpb.ResolveMeetingRequest, handleReply core.Reply) {
	if pending := r.resolutions[getResolutionKey(request)]; pending != nil {
		pending.replies = append(pending.replies, handleReply)
		return
	}
	added := &resolution{request, []core.Reply{handleReply}}
	if r.resolutions[getResolutionKey(request)] = added; request.LookupOnly {
		r.lookups.AddLookup(added)
		r.startBatch()
		return
	}
	r.caller.cluster.control.sendRequest(r.caller, func(now time.Duration, leader *core.Leader, reply core.Reply) {
		leader.ResolveMeeting(now, request, reply)
	}, func(response *clusterpb.AssignmentResponse, err error) { r.finishResolution(added, response, err) })
}

func (r *resolver) finishResolution(finished *resolution, response *clusterpb.AssignmentResponse, err error) {
	delete(r.resolutions, getResolutionKey(finished.request))
	for _, reply := range finished.replies {
		reply(response, err)
	}
}

func (r *resolver) startBatch() {
	batch, control := r.lookups.TakeBatch(), r.caller.cluster.control
	if batch == nil {
		return
	}
	var results []lookupResult
	control.sendRequest(r.caller, func(now time.Duration, leader *core.Leader, reply core.Reply) {
		control.answerLookups(now, leader, batch, func(answered []lookupResult) {
			results = answered
			reply(nil, nil)
		})
	}, func(_ *clusterpb.AssignmentResponse, err error) {
		for index, sent := range batch {
			if err != nil {
				r.finishResolution(sent, nil, err)
			} else {
				r.finishResolution(sent, results[index].response, results[index].err)
			}
		}
		r.lookups.FinishBatch()
		r.startBatch()
	})
}

// answerLookups calls handleResults once, unless the term of leader ends first.
func (p *controlPlane) answerLookups(now time.Duration, leader *core.Leader, batch []*resolution, handleResults func([]lookupResult)) {
	p.chargeLeader(time.Duration(len(batch))*leaderLookupCost, placement.Work{})
	results, pendingCount := make([]lookupResult, len(batch)), len(batch)
	for index, lookup := range batch {
		results[index].err = errUncommittedLookup
		leader.ResolveMeeting(now, lookup.request, func(response *clusterpb.AssignmentResponse, err error) {
			if pendingCount == 0 {
				return
			}
			results[index] = lookupResult{response, err}
			if pendingCount--; pendingCount == 0 {
				handleResults(results)
			}
		})
	}
	if pendingCount == 0 {
		return
	}
	p.Schedule(lookupqueue.CommitWaitTimeout, func() {
		if pendingCount > 0 && p.leader == leader {
			pendingCount = 0
			handleResults(results)
		}
	})
}
