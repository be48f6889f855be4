package meeting

import (
	"cmp"
	"slices"

	"github.com/galewood-learning/galemeet/api/signaling"
)

const (
	// maxPreviewMemberCount is the receiver and one member for each video slot.
	maxPreviewMemberCount = 1 + signaling.MaxVideoSlotCount
	// maxInlineMemberCount keeps the answer to a join within TCP's initial window. In a longer
	// message, the loss of any segment would delay the first picture (journal/join-cost.md).
	maxInlineMemberCount = 50
)

// addFirstRoster is addRosterUpdate for the answer to a join. A new member of a large meeting
// gets a preview, and then a snapshot with the next broadcast, which new members share.
func (b *broadcaster) addFirstRoster(client *Client, answer *signaling.ServerMessage) *signaling.ServerMessage {
	if client.sentVersion != 0 || b.roster.GetMemberCount() <= maxInlineMemberCount {
		return b.addRosterUpdate(client, answer)
	}
	answer.Roster, b.pendingStripeCount = b.buildPreview(b.roster.FindParticipant(client.origin.ParticipantID).Member), stripeCount
	return answer
}

func (b *broadcaster) buildPreview(receiver signaling.Member) *signaling.RosterSnapshot {
	preview, speaker := &signaling.RosterSnapshot{Settings: b.roster.GetSettings(), Rooms: b.roster.GetRooms()}, b.describeSpeakers(receiver.Room)
	var candidates []*signaling.Member
	for participant := range b.roster.ListMembers() {
		if index := participant.Index; index == receiver.Index || index == speaker.Current || index == speaker.Previous {
			preview.Members = append(preview.Members, participant.Member)
		} else if participant.Room == receiver.Room && isProminent(&participant.Member) {
			candidates = append(candidates, &participant.Member)
		}
	}
	slices.SortFunc(candidates, func(a, b *signaling.Member) int {
		return cmp.Or(getPreviewRank(a)-getPreviewRank(b), cmp.Compare(a.Index, b.Index))
	})
	for _, member := range candidates[:min(len(candidates), maxPreviewMemberCount-len(preview.Members))] {
		preview.Members = append(preview.Members, *member)
	}
	return preview
}

// isProminent reports whether member is a teacher, is spotlighted or has a source.
func isProminent(member *signaling.Member) bool {
	return member.Role == signaling.RoleTeacher || member.Spotlighted || member.MemberState != signaling.MemberState{}
}

// getPreviewRank is lower for a member who is more likely to be in the main tile.
func getPreviewRank(member *signaling.Member) int {
	return slices.Index([]bool{member.Screen, member.Spotlighted, member.Role == signaling.RoleTeacher, member.Camera, true}, true)
}
