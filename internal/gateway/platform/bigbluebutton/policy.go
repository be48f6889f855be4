package bigbluebutton

import (
	"cmp"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/galewood-learning/galemeet/api/signaling"
)

// No lesson policy has these settings, so create refuses them.
var (
	// unsupportedOptions are accepted while they are turned off.
	unsupportedOptions = []string{
		"maxParticipants", "duration", "meetingCameraCap", "webcamsOnlyForModerator", "lockSettingsHideUserList", "isBreakout", "breakoutRoomsRecord", "allowModsToUnmuteUsers",
	}
	// unsupportedTimeouts are refused with any value, because zero means "never".
	unsupportedTimeouts = []string{"meetingExpireIfNoUserJoinedInMinutes", "meetingExpireWhenLastUserLeftInMinutes"}
	permanentFeatures   = []string{"privateChat", "breakoutRooms", "polls", "captions"}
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
	return rejectRequest("unsupportedParameter", "%s is %.40q, which galemeet cannot enforce; omit this setting", name, value)
}

func listDisabledFeatures(parameters url.Values) []string {
	excluded := splitList(parameters.Get("disabledFeaturesExclude"))
	return slices.DeleteFunc(splitList(parameters.Get("disabledFeatures")), func(feature string) bool { return slices.Contains(excluded, feature) })
}

// checkSupport refuses the parameters of create that no policy can apply. canTranscribe is set if the cluster has a speech-to-text server.
func checkSupport(parameters url.Values, canTranscribe bool) error {
	for _, name := range unsupportedOptions {
		if value := parameters.Get(name); !slices.Contains([]string{"", "0", "-1", "false"}, strings.ToLower(value)) {
			return rejectRestriction(name, value)
		}
	}
	for _, name := range unsupportedTimeouts {
		if value := parameters.Get(name); value != "" {
			return rejectRestriction(name, value)
		}
	}
	for _, feature := range listDisabledFeatures(parameters) {
		if slices.Contains(permanentFeatures, feature) || feature == "liveTranscription" && canTranscribe {
			return rejectRestriction("disabledFeatures", feature)
		}
	}
	if hasRooms, err := parseBoolean(parameters, "breakoutRoomsEnabled", true); err != nil || !hasRooms {
		return cmp.Or(err, rejectRestriction("breakoutRoomsEnabled", "false"))
	}
	return nil
}

// parsePolicy converts the parameters of create that checkSupport accepts.
func parsePolicy(parameters url.Values) (policy signaling.LessonPolicy, err error) {
	disabledFeatures := listDisabledFeatures(parameters)
	getFlag := func(name string, defaultValue bool) bool {
		value, parseErr := parseBoolean(parameters, name, defaultValue)
		err = cmp.Or(err, parseErr)
		return value
	}
	hasLocks := getFlag("lockSettingsLockOnJoin", true)
	policy.MuteAll = getFlag("lockSettingsDisableMic", false) && hasLocks
	policy.CamerasDisabled = getFlag("lockSettingsDisableCam", false) && hasLocks
	policy.ChatDisabled = getFlag("lockSettingsDisablePublicChat", false) && hasLocks || slices.Contains(disabledFeatures, "chat")
	policy.ScreensDisabled = slices.Contains(disabledFeatures, "screenshare")
	if getFlag("endWhenNoModerator", false) {
		const delayName = "endWhenNoModeratorDelayInMinutes"
		if delay := cmp.Or(parameters.Get(delayName), "0"); delay != "0" {
			return policy, rejectRestriction(delayName, delay)
		}
		policy.TeacherAbsence = signaling.AbsenceEnd
	}
	if canRecord := getFlag("record", false); canRecord && getFlag("autoStartRecording", false) {
		if !getFlag("allowStartStopRecording", true) {
			return policy, cmp.Or(err, rejectRestriction("allowStartStopRecording", "false"))
		}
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
