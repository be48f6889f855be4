package roster

const (
	// maxDraftBytes ends a commit. With its deletions and chat, it stays below the store's limit of 4 MiB.
	maxDraftBytes = 5 << 19
	// These bound what the store adds to the texts of a record, whose key has the meeting ID, of a session, of a wait or a move, and of an event.
	recordOverheadBytes, sessionOverheadBytes, waitBytes, eventOverheadBytes = 330, 100, 20, 70
)

// Continuation is the rest of an action whose records exceed one commit. The first commit decides the action.
// The next ones, of any owner, finish it before they take a request, and only the last one acknowledges it.
// A higher value includes the effect of a lower one, or makes it void.
type Continuation uint32

// The continuations. Their numbers are part of the store's format.
const (
	continueNothing Continuation = iota
	continueRestriction
	continueMuteAll
	continueClosing
)

func (p *Participant) estimateRecordBytes() int {
	byteCount := recordOverheadBytes + len(p.ID) + len(p.Name) + len(p.LobbyEntry.SessionID) + waitBytes*(len(p.LobbyEntry.Waits)+len(p.RoomMoves)) + p.Session.estimateBytes()
	for index := range p.EndedSessions {
		byteCount += p.EndedSessions[index].estimateBytes()
	}
	return byteCount
}

func (s *Session) estimateBytes() int {
	return sessionOverheadBytes + len(s.ID) + len(s.Token.ID) + len(s.Token.IssuerID) + len(s.SlotLayers) + len(s.Refusal.Message)
}

// estimateEventBytes counts the copies for attendance and for the webhook.
func (p *Participant) estimateEventBytes() int {
	return 2 * (eventOverheadBytes + len(p.ID) + len(p.Name))
}

func (d *draft) isFull() bool { return d.byteCount >= maxDraftBytes }

// continueIfFull reports whether the caller must leave its remaining records to continuation.
func (d *draft) continueIfFull(continuation Continuation) bool {
	if d.isFull() {
		d.head.Continuation = max(d.head.Continuation, continuation)
	}
	return d.isFull()
}

func (r *Roster) hasUnfinishedAction() bool {
	return r.head.Continuation != continueNothing || r.head.AdmitAllVersion != 0
}

// continueAction leaves the draft full unless it finishes the action.
func (d *draft) continueAction() {
	continuation := d.head.Continuation
	d.head.Continuation = continueNothing
	if continuation == continueClosing {
		d.closeLesson()
		return
	}
	if continuation != continueNothing {
		d.restrictMembers(continuation == continueMuteAll)
	}
	if d.head.AdmitAllVersion != 0 {
		d.admitAll(d.head.AdmitAllVersion)
	}
}

// holdAcknowledgements withholds the acknowledgements of moderations from update until the action is finished.
func (r *Roster) holdAcknowledgements(update *Update, pending *pendingCommit) {
	if !r.hasUnfinishedAction() {
		if pending.isContinuation {
			update.Outcomes, update.HasModeration, r.heldOutcomes = append(r.heldOutcomes, update.Outcomes...), true, nil
			update.MayRestrictMedia = true
		}
		return
	}
	outcomes := update.Outcomes
	update.Outcomes, update.HasModeration = nil, false
	for _, outcome := range outcomes {
		if outcome.Err == nil && outcome.Request.Moderate != nil {
			r.heldOutcomes, r.heldDeadline = append(r.heldOutcomes, outcome), pending.deadline
		} else {
			update.Outcomes = append(update.Outcomes, outcome)
		}
	}
}
