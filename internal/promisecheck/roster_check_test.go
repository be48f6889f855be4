package promisecheck

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// dataLoss describes a restore, which may lose the writes after its backup. It is zero without one.
type dataLoss struct {
	backupTime time.Duration
	// firstVersion is above every version before the restore.
	firstVersion uint64
}

func (l dataLoss) isRestored(version uint64) bool {
	return l.firstVersion != 0 && version >= l.firstVersion
}

// register is one boolean of the roster with a single writer. Its initial value is false.
type register []registerWrite

type registerWrite struct {
	*request
	value bool
}

// buildRegister selects the requests for which getValue returns a value.
func (m *meeting) buildRegister(getValue func(*request) *bool) (writes register) {
	for _, candidate := range m.requests {
		if value := getValue(candidate); value != nil && candidate.mayApply() {
			writes = append(writes, registerWrite{candidate, *value})
		}
	}
	return writes
}

func (m *meeting) buildActionRegister(participantID string, set, reset signaling.Action) register {
	return m.buildRegister(func(candidate *request) *bool {
		if !candidate.isAction(participantID, set, reset) {
			return nil
		}
		return new(candidate.message.Moderate.Action == set)
	})
}

// permitsValue reports whether the register can have value at version, which was seen at seenTime.
func (r register) permitsValue(value bool, version uint64, seenTime time.Duration) bool {
	isPermitted := !value
	for _, write := range r {
		if write.isUncertain() && write.startTime < seenTime {
			isPermitted = isPermitted || write.value == value
		} else if write.version != 0 && write.version <= version {
			isPermitted = write.value == value
		}
	}
	return isPermitted
}

// checkRosters compares every roster that a member saw with the requests and their answers.
func (m *meeting) checkRosters() {
	loss := m.loss
	rosters := slices.SortedFunc(maps.Values(m.rosters), func(a, b *roster) int { return cmp.Compare(a.version, b.version) })
	rosters = slices.DeleteFunc(rosters, func(seen *roster) bool { return loss.isRestored(seen.version) })
	lock := m.buildActionRegister("", signaling.ActionLock, signaling.ActionUnlock)
	for _, seen := range rosters {
		if !lock.permitsValue(seen.settings.Locked, seen.version, seen.seenTime) {
			m.reportViolation("wrong lock", "version %d has locked=%v", seen.version, seen.settings.Locked)
		}
	}
	m.checkUnacknowledgedMembers(rosters)
	for _, s := range m.sessions {
		if s.join == nil {
			continue
		}
		if !loss.isRestored(s.join.version) {
			m.checkMember(s, rosters)
			m.checkAdmission(s, lock)
		}
		var refusal *signaling.Error
		isLost := loss.firstVersion != 0 && s.join.endTime > loss.backupTime && !loss.isRestored(s.join.version)
		if errors.As(s.endCause, &refusal) && !isLost && !m.mayHaveEnded(s, s.endTime) {
			m.reportViolation("eviction", "%v ended at %v with %v", s, s.endTime, refusal)
		}
	}
}

// mayHaveEnded reports whether a client had done something before at that ends the session.
func (m *meeting) mayHaveEnded(s *session, at time.Duration) bool {
	return s.abandonTime < at || slices.ContainsFunc(m.requests, func(other *request) bool {
		if other.startTime >= at || !other.mayApply() || other.version != 0 && other.version < s.join.version {
			return false
		}
		return other.session == s && other.message.Leave != nil || other.isAction(s.participantID, signaling.ActionRemove, signaling.ActionBan)
	})
}

func (m *meeting) checkMember(s *session, rosters []*roster) {
	camera := m.buildRegister(func(candidate *request) *bool {
		switch message := candidate.message; {
		case candidate == s.join:
			return new(s.role != signaling.RoleViewer)
		case candidate.session == s && message.Change != nil:
			return message.Change.Camera
		}
		return nil
	})
	hand := m.buildRegister(func(candidate *request) *bool {
		if candidate.session != s || candidate.message.Change == nil {
			return nil
		}
		return candidate.message.Change.Hand
	})
	mute := m.buildActionRegister(s.participantID, signaling.ActionMute, signaling.ActionResetPermission)
	endVersion := ^uint64(0)
	for _, other := range m.requests {
		isLeave := other.session == s && other.message.Leave != nil
		isReplacement := other.session.participantID == s.participantID && other.message.Join != nil
		if isLeave && other.version != 0 || other.version > s.join.version && (isReplacement || other.isAction(s.participantID, signaling.ActionRemove, signaling.ActionBan)) {
			endVersion = min(endVersion, other.version)
		}
	}
	for _, seen := range rosters {
		member := seen.members[s.participantID]
		isPresent, isExpected := member.Index == s.memberIndex, s.join.version <= seen.version && seen.version < endVersion
		switch {
		case isPresent && !isExpected:
			m.reportViolation("unexpected member", "version %d has %v, which joined at %d and ended at %d", seen.version, s, s.join.version, endVersion)
		case !isPresent && isExpected:
			if endVersion = seen.version; !m.mayHaveEnded(s, seen.seenTime) {
				m.reportViolation("lost member", "version %d, seen at %v, lacks %v", seen.version, seen.seenTime, s)
			}
		case !isPresent:
		case !camera.permitsValue(member.Camera, seen.version, seen.seenTime):
			m.reportViolation("wrong camera", "version %d has camera=%v for %v", seen.version, member.Camera, s)
		case !hand.permitsValue(member.HandOrder != 0, seen.version, seen.seenTime):
			m.reportViolation("wrong hand", "version %d has hand_order=%d for %v", seen.version, member.HandOrder, s)
		case !mute.permitsValue(member.Permission == signaling.PermissionMuted, seen.version, seen.seenTime):
			m.reportViolation("wrong permission", "version %d has permission=%q for %v", seen.version, member.Permission, s)
		case member.Role != s.role || member.Microphone && (member.Permission == signaling.PermissionMuted || s.role == signaling.RoleViewer):
			m.reportViolation("wrong entry", "version %d has %+v for %v", seen.version, member, s)
		}
	}
}

// checkAdmission allows either order of a join and a moderation that share a commit.
func (m *meeting) checkAdmission(s *session, lock register) {
	isEnforced := func(r register) bool {
		return !r.permitsValue(false, s.join.version-1, s.join.endTime) && !r.permitsValue(false, s.join.version, s.join.endTime)
	}
	if isEnforced(m.buildActionRegister(s.participantID, signaling.ActionBan, signaling.ActionUnban)) {
		m.reportViolation("ban not enforced", "%v joined at version %d", s, s.join.version)
	}
	mayBeKnown := slices.ContainsFunc(m.requests, func(other *request) bool {
		return other != s.join && other.session.participantID == s.participantID && other.startTime < s.join.startTime && other.mayApply()
	})
	if s.role != signaling.RoleTeacher && !mayBeKnown && isEnforced(lock) {
		m.reportViolation("lock not enforced", "%v joined at version %d", s, s.join.version)
	}
}

// checkUnacknowledgedMembers allows each join with an unknown outcome one entry, and a refused join none.
func (m *meeting) checkUnacknowledgedMembers(rosters []*roster) {
	explainedIndexes, uncertainCounts := map[uint32]bool{}, map[string]int{}
	for _, join := range m.requests {
		if join == join.session.join && !join.isUncertain() {
			explainedIndexes[join.session.memberIndex] = true
		} else if join.message.Join != nil && join.isUncertain() {
			uncertainCounts[join.session.participantID]++
		}
	}
	for _, seen := range rosters {
		for id, member := range seen.members {
			if !explainedIndexes[member.Index] {
				explainedIndexes[member.Index] = true
				if uncertainCounts[id]--; uncertainCounts[id] < 0 {
					m.reportViolation("member without a join", "version %d, seen at %v, has %+v", seen.version, seen.seenTime, member)
				}
			}
		}
	}
}
