package roster

import (
	"slices"
	"strings"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// A policy applies at the lesson's start, but precedes the moderations that the API has made until then.

// digestBytes is the length of a result of digestAction.
const digestBytes = 8

// overriddenActions has, for a moderation, the action of a policy that would undo it.
var overriddenActions = map[signaling.Action]signaling.Action{
	signaling.ActionUnmuteAll:                signaling.ActionMuteAll,
	signaling.ActionUnlock:                   signaling.ActionLock,
	signaling.ActionDisableLobby:             signaling.ActionEnableLobby,
	signaling.ActionEnableChat:               signaling.ActionDisableChat,
	signaling.ActionEnableCameras:            signaling.ActionDisableCameras,
	signaling.ActionEnableScreens:            signaling.ActionDisableScreens,
	signaling.ActionDisableAutomaticCaptions: signaling.ActionEnableAutomaticCaptions,
	signaling.ActionSetTeacherAbsence:        signaling.ActionSetTeacherAbsence,
	signaling.ActionStartRecording:           signaling.ActionStartRecording,
	signaling.ActionPauseRecording:           signaling.ActionStartRecording,
	signaling.ActionStopRecording:            signaling.ActionStartRecording,
	signaling.ActionUnban:                    signaling.ActionBan,
}

func (d *draft) applyOperatorModeration(request *Request) *signaling.Error {
	moderate, isBeforeStart := request.Moderate, d.head.Lesson.ID == 0
	if err := d.applyModeration(request, "api/"+request.OperatorID); err != nil || !isBeforeStart {
		return err
	}
	if moderate.Action == signaling.ActionStartRecording && moderate.Scope == "" {
		// The policy's scope applies.
		return nil
	}
	for _, planned := range listPolicyActions(&d.roster.schedule.policy) {
		if planned.Action == overriddenActions[moderate.Action] && planned.ParticipantID == moderate.ParticipantID && !d.head.Lesson.hasAction(planned) {
			d.head.Lesson.ActionDigests += digestAction(planned)
		}
	}
	return nil
}

// hasObsoleteOverride reports whether an edit has removed an overridden action of next. A later edit that adds it again then applies.
func (s *schedule) hasObsoleteOverride(next *Lesson) bool {
	return next.ID == 0 && next.ActionDigests != "" && !s.status.IsRemoved && s.selectCurrentOverrides(next) != next.ActionDigests
}

// selectCurrentOverrides returns the ActionDigests of next that the policy still has.
func (s *schedule) selectCurrentOverrides(next *Lesson) string {
	var current []byte
	for digest := range slices.Chunk([]byte(next.ActionDigests), digestBytes) {
		if strings.Contains(s.actionDigests, string(digest)) {
			current = append(current, digest...)
		}
	}
	return string(current)
}
