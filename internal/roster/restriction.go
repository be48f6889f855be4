package roster

import "github.com/galewood-learning/galemeet/api/signaling"

// RestrictionKind says what a Restriction denies. The numbers are part of the store's format.
type RestrictionKind uint32

// The kinds. A ban denies joins, and a mute denies the microphone and the screen.
const (
	RestrictionBan RestrictionKind = iota
	RestrictionMute
	// RestrictionEarlyJoin denies joins before the scheduled start. It is a ban of the previous lesson in store format 2.
	RestrictionEarlyJoin
	RestrictionKindCount
)

// Authority says who performs a moderation. A higher one replaces a lower one in a Restriction.
// The numbers are part of the store's format.
type Authority uint32

// The authorities.
const (
	AuthorityTeacher Authority = iota + 1
	AuthorityPolicy
	AuthorityAPI
)

// Restriction is one participant's state for one RestrictionKind. The zero value denies nothing.
// A teacher's moderation has no effect on another teacher, and a participant's role is unknown before
// its first join, so the record keeps who imposed and lifted it.
type Restriction struct {
	ImposedBy Authority
	// IsLiftedByTeacher leaves the restriction in effect only for a teacher's token.
	IsLiftedByTeacher bool
}

func (r Restriction) appliesToRole(role signaling.Role) bool {
	if role == signaling.RoleTeacher {
		return r.ImposedBy > AuthorityTeacher
	}
	return r.ImposedBy != 0 && !r.IsLiftedByTeacher
}

// isRestrictedAs reports whether the restriction of kind applies to a token with role. p may be nil.
func (p *Participant) isRestrictedAs(kind RestrictionKind, role signaling.Role) bool {
	return p != nil && p.Restrictions[kind].appliesToRole(role)
}

// IsBanned reports whether ListBans has the participant. p may be nil.
func (p *Participant) IsBanned() bool { return p.isRestrictedAs(RestrictionBan, signaling.RoleStudent) }

func (p *Participant) hasRestriction() bool {
	return p.Restrictions != [RestrictionKindCount]Restriction{}
}

func (p *Participant) imposeRestriction(kind RestrictionKind, authority Authority) {
	p.Restrictions[kind] = Restriction{ImposedBy: max(p.Restrictions[kind].ImposedBy, authority)}
}

func (p *Participant) liftRestriction(kind RestrictionKind, authority Authority) {
	if authority == AuthorityTeacher && p.Role == "" && p.isRestrictedAs(kind, signaling.RoleTeacher) {
		p.Restrictions[kind].IsLiftedByTeacher = true
	} else {
		p.Restrictions[kind] = Restriction{}
	}
}

// resolveRestrictions keeps the restrictions that apply to the role of a new session.
func (p *Participant) resolveRestrictions(role signaling.Role) {
	for kind, restriction := range p.Restrictions {
		if p.Restrictions[kind] = (Restriction{}); restriction.appliesToRole(role) {
			p.Restrictions[kind].ImposedBy = restriction.ImposedBy
		}
	}
	if p.isRestrictedAs(RestrictionMute, role) {
		p.Permission, p.AskedToSpeak = signaling.PermissionMuted, false
	} else if p.Permission == signaling.PermissionMuted {
		p.Permission = ""
	}
}

// setPermission keeps RestrictionMute consistent with the permission that clients see.
func (p *Participant) setPermission(permission signaling.Permission, authority Authority) {
	p.Permission, p.AskedToSpeak = permission, permission == signaling.PermissionSpeak && p.IsMember()
	if permission == signaling.PermissionMuted {
		p.imposeRestriction(RestrictionMute, authority)
	} else {
		p.liftRestriction(RestrictionMute, authority)
	}
}

// HasBans reports whether the lesson has a banned participant.
func (r *Roster) HasBans() bool { return r.banCount > 0 }

// ListBans returns the lesson's banned participants, by ascending record version.
func (r *Roster) ListBans() *signaling.Bans {
	bans := &signaling.Bans{}
	for participant := range r.listRecords() {
		if len(bans.Participants) == r.banCount {
			break
		}
		if participant.IsBanned() {
			bans.Participants = append(bans.Participants, signaling.LobbyParticipant{ID: participant.ID, Name: participant.Name})
		}
	}
	return bans
}
