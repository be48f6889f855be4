package lesson

// Phase is what the committed head of a roster says about its lesson.
type Phase int

// The phases. A lesson ends in the commit that makes it PhaseTimedOut or PhaseClosed.
const (
	// PhaseUnstarted precedes the first member.
	PhaseUnstarted Phase = iota
	// PhaseAttended is a running lesson with members.
	PhaseAttended
	// PhaseEmpty is a running lesson without members.
	PhaseEmpty
	// PhaseTimedOut follows the timeout of PhaseEmpty.
	PhaseTimedOut
	// PhaseClosed follows signaling.ActionEnd.
	PhaseClosed
	// PhaseRevived replaces PhaseAttended while no member has connected since a restore of the store. The lesson may have ended after the backup.
	PhaseRevived
)

// ComputePhase takes the ID of the running lesson, the number of ends, and the version of the last signaling.ActionEnd. Each may be zero.
func ComputePhase(runningID int64, hasMembers bool, endCount uint32, closeVersion uint64) Phase {
	switch {
	case runningID != 0 && hasMembers:
		return PhaseAttended
	case runningID != 0:
		return PhaseEmpty
	case closeVersion != 0:
		return PhaseClosed
	case endCount != 0:
		return PhaseTimedOut
	}
	return PhaseUnstarted
}

// IsRunning reports whether the lesson has started and has not ended.
func (p Phase) IsRunning() bool { return p.HasMembers() || p == PhaseEmpty }

// HasMembers also counts the members that a restore has revived.
func (p Phase) HasMembers() bool { return p == PhaseAttended || p == PhaseRevived }

// Status has the properties of a schedule that limit the lifetime of its lesson.
type Status struct {
	// IsOnDemand is set if a learning platform has created the lesson.
	IsOnDemand bool
	IsDeleted  bool
	// IsRemoved implies IsDeleted, and that only a join with the lesson's ID still reaches the roster.
	IsRemoved bool
}

// IsOver reports whether the lesson takes no further member. The global leader, the owner gateway
// and the platforms' APIs all use this predicate.
func (s Status) IsOver(phase Phase) bool {
	return s.IsOnDemand && phase == PhaseClosed || s.IsDeleted && !phase.IsRunning() || s.IsRemoved && !phase.HasMembers()
}
