package bigbluebutton

import (
	"cmp"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// No lesson policy has these restrictions, so create refuses them.
var (
	unsupportedRestrictions = []string{"maxParticipants", "duration", "meetingCameraCap", "webcamsOnlyForModerator", "lockSettingsHideUserList", "isBreakout"}
	permanentFeatures       = []string{"privateChat", "breakoutRooms", "polls"}
)

func parseBoolean(parameters url.Values, name string, defaultValue bool) (bool, error) {
	value, err := strconv.ParseBool(cmp.Or(parameters.Get(name), strconv.FormatBool(defaultValue)))
	if err != nil {
		return false, rejectRequest("validationError", "%s is %.40q; expected true or false", name, parameters.Get(name))
	}
	return value, nil
}

// splitList returns the nonempty entries of a comma-separated parameter.
func splitList(value string) (entries []string) {
	for entry := range strings.SplitSeq(value, ",") {
		if entry = strings.TrimSpace(entry); entry != "" && !slices.Contains(entries, entry) {
			entries = append(entries, entry)
		}
	}
	return entries
}

func rejectRestriction(name, value string) error {
	return rejectRequest("unsupportedParameter", "%s is %.40q, which galemeet cannot enforce; turn this setting off", name, value)
}

// parsePolicy converts the parameters of create. Each restriction is applied or refused.
func parsePolicy(parameters url.Values) (policy signaling.LessonPolicy, err error) {
	for _, name := range unsupportedRestrictions {
		if value := parameters.Get(name); !slices.Contains([]string{"", "0", "-1", "false"}, strings.ToLower(value)) {
			return policy, rejectRestriction(name, value)
		}
	}
	disabledFeatures := splitList(parameters.Get("disabledFeatures"))
	for _, feature := range permanentFeatures {
		if slices.Contains(disabledFeatures, feature) {
			return policy, rejectRestriction("disabledFeatures", feature)
		}
	}
	getFlag := func(name string, defaultValue bool) bool {
		value, parseErr := parseBoolean(parameters, name, defaultValue)
		err = cmp.Or(err, parseErr)
		return value
	}
	policy.MuteAll = getFlag("lockSettingsDisableMic", false)
	policy.CamerasDisabled = getFlag("lockSettingsDisableCam", false)
	policy.ChatDisabled = getFlag("lockSettingsDisablePublicChat", false) || slices.Contains(disabledFeatures, "chat")
	policy.ScreensDisabled = slices.Contains(disabledFeatures, "screenshare")
	if getFlag("endWhenNoModerator", false) {
		const delayName = "endWhenNoModeratorDelayInMinutes"
		if delay := cmp.Or(parameters.Get(delayName), "0"); delay != "0" {
			return policy, rejectRestriction(delayName, delay)
		}
		policy.TeacherAbsence = signaling.AbsenceEnd
	}
	if canRecord := getFlag("record", false); canRecord && getFlag("autoStartRecording", false) {
		policy.Record = signaling.ScopeTeachers
	} else {
		policy.RecordingDisabled = !canRecord || !getFlag("allowStartStopRecording", true)
	}
	switch guestPolicy := parameters.Get("guestPolicy"); guestPolicy {
	case "", "ALWAYS_ACCEPT":
		policy.OpenWithoutTeacher = true
	case "ASK_MODERATOR", "ALWAYS_ACCEPT_AUTH":
		policy.Lobby = true
	case "ALWAYS_DENY":
		policy.Locked = true
	default:
		return policy, rejectRequest("validationError", "guestPolicy is %.40q; expected ALWAYS_ACCEPT, ALWAYS_ACCEPT_AUTH, ASK_MODERATOR or ALWAYS_DENY", guestPolicy)
	}
	return policy, err
}
