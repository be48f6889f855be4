package roster_test

import (
	"testing"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func TestBanWithoutLessonNumberHoldsUntilRunningLessonEnds(t *testing.T) {
	for name, head := range map[string]*roster.Head{"head is kept": nil, "head is rewritten": {IndexLimit: 1000}} {
		t.Run(name, func(t *testing.T) {
			w := startClass(t)
			for _, sessionID := range []string{"second", "third"} {
				w.moderateAsOperator(signaling.ActionBan, "earlier")
				w.moderateAsOperator(signaling.ActionEnd, "")
				w.rejoinTeacher(sessionID)
			}
			w.moderateAsOperator(signaling.ActionBan, "numbered")
			// The first release writes no field of a lesson.
			banned := &roster.Participant{Member: signaling.Member{ID: "unnumbered"}, IsBanned: true}
			w.store.Apply(w.ownerEpoch, &roster.Commit{ExpectedVersion: w.GetVersion(), Head: head, Participants: []*roster.Participant{banned}})
			for _, action := range []signaling.Action{signaling.ActionMuteAll, signaling.ActionEnd} {
				w.takeOver()
				w.requireCode(signaling.CodeBanned, w.makeRejoin("unnumbered", "1"))
				w.requireCode(signaling.CodeBanned, w.makeRejoin("numbered", "1"))
				w.requireCode("", w.makeRejoin("earlier", string(action)))
				w.moderateAsOperator(action, "")
			}
			w.takeOver()
			w.rejoinTeacher("fourth")
			w.addMembers(signaling.RoleStudent, "unnumbered", "numbered")
		})
	}
}

func TestPermissionFromEarlierReleaseOutlivesEarlierMuteAll(t *testing.T) {
	w := startClass(t)
	w.moderate(signaling.ActionMuteAll, "")
	allowed := &roster.Participant{Member: signaling.Member{ID: "allowed", Permission: signaling.PermissionSpeak}}
	w.store.Apply(w.ownerEpoch, &roster.Commit{ExpectedVersion: w.GetVersion(), Participants: []*roster.Participant{allowed}})
	w.takeOver()
	w.addMembers(signaling.RoleStudent, "allowed")
	w.requireCode("", w.makeUnmute("allowed"))
}
