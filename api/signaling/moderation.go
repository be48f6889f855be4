package signaling

const (
	// MaxPolicyBanCount is the most entries of LessonPolicy.BannedIDs.
	MaxPolicyBanCount = 100
	// MaxListedLobbyCount is the most entries of Lobby.Participants.
	MaxListedLobbyCount = 100
)

// Settings is the state of a lesson that teachers control. It is part of the roster.
type Settings struct {
	// MuteAll denies microphone and screen to students without PermissionSpeak.
	MuteAll bool `json:"mute_all,omitempty"`
	// Locked refuses students and viewers who have not been members of the lesson. Those in the lobby keep waiting.
	Locked bool `json:"locked,omitempty"`
	// Lobby makes students and viewers who have not been members of the lesson wait for ActionAdmit.
	Lobby bool `json:"lobby,omitempty"`
	// ChatDisabled restricts the chat to teachers.
	ChatDisabled bool `json:"chat_disabled,omitempty"`
	// CamerasDisabled and ScreensDisabled restrict those sources to teachers.
	CamerasDisabled bool `json:"cameras_disabled,omitempty"`
	ScreensDisabled bool `json:"screens_disabled,omitempty"`
	// AutomaticCaptions asks each member who speaks to send its utterances as Caption.Audio.
	AutomaticCaptions bool `json:"automatic_captions,omitempty"`
	// TeacherAbsence applies when the last teacher leaves the roster. Empty is AbsenceContinue.
	// If the HTTP API or a schedule changes it after that, it applies at once.
	TeacherAbsence AbsencePolicy `json:"teacher_absence,omitempty"`
	// Recording is no part of a LessonPolicy, which has Record.
	Recording Recording `json:"recording,omitzero"`
}

// LessonPolicy is the state with which a scheduled lesson starts.
type LessonPolicy struct {
	Settings
	BannedIDs []string `json:"banned_ids,omitempty"`
	// OpenWithoutTeacher lets students and viewers join while no teacher is present.
	OpenWithoutTeacher bool `json:"open_without_teacher,omitempty"`
	// Record, unless it is empty, starts a recording with the lesson.
	Record RecordingScope `json:"record,omitempty"`
	// RecordingDisabled stops the recording, and refuses ActionStartRecording. Teachers cannot change it.
	RecordingDisabled bool `json:"recording_disabled,omitempty"`
}

// AbsencePolicy says what happens to a meeting that loses its last teacher.
type AbsencePolicy string

// The absence policies. AbsenceMute performs ActionMuteAll, and AbsenceEnd performs ActionEnd.
const (
	AbsenceContinue AbsencePolicy = "continue"
	AbsenceMute     AbsencePolicy = "mute"
	AbsenceEnd      AbsencePolicy = "end"
)

// Permission is a teacher's decision about one participant. It holds until the lesson ends.
type Permission string

// The permissions. The empty one leaves the decision to the role and to Settings.MuteAll.
const (
	PermissionSpeak Permission = "speak"
	PermissionMuted Permission = "muted"
)

// CanSpeak reports whether the member may turn on its microphone.
func (m *Member) CanSpeak(settings Settings) bool {
	if m.Permission != "" {
		return m.Permission == PermissionSpeak
	}
	return m.Role == RoleTeacher || m.Role == RoleStudent && !settings.MuteAll
}

// CanUseCamera reports whether the member may turn on its camera.
func (m *Member) CanUseCamera(settings Settings) bool {
	return m.Role == RoleTeacher || !settings.CamerasDisabled && (m.Role == RoleStudent || m.Permission == PermissionSpeak)
}

// CanShareScreen reports whether the member may share its screen.
func (m *Member) CanShareScreen(settings Settings) bool {
	return (m.Role == RoleTeacher || !settings.ScreensDisabled) && m.CanSpeak(settings)
}

// Action is the verb of a Moderate request.
type Action string

// Actions on the participant with Moderate.ParticipantID. Only the HTTP API can act on a teacher,
// except with ActionLowerHand and the spotlight. A teacher's ban or mute of somebody who has not joined yet, and its
// removal, do not apply to a teacher's token. Those of the HTTP API and of a schedule do.
const (
	// ActionAdmit lets a participant pass the lobby and the lock.
	ActionAdmit Action = "admit"
	// ActionMute sets PermissionMuted and turns off microphone and screen.
	ActionMute Action = "mute"
	// ActionAllowToSpeak sets PermissionSpeak and Member.AskedToSpeak, and lowers the hand. It turns nothing on.
	// It is refused with CodeForbidden for a participant with PermissionMuted, which only ActionResetPermission clears.
	ActionAllowToSpeak Action = "allow_to_speak"
	// ActionResetPermission clears the permission.
	ActionResetPermission Action = "reset_permission"
	// ActionStopAudio turns off the microphone once and revokes PermissionSpeak. A student may turn it on again unless Settings.MuteAll is set.
	ActionStopAudio Action = "stop_audio"
	// ActionStopVideo turns off camera and screen once.
	ActionStopVideo Action = "stop_video"
	ActionLowerHand Action = "lower_hand"
	// ActionSpotlight sets Member.Spotlighted until the member leaves, for at most MaxSpotlightCount members.
	ActionSpotlight Action = "spotlight"
	// ActionUnspotlight clears Member.Spotlighted.
	ActionUnspotlight Action = "unspotlight"
	// ActionRemove ends the participant's session or its wait in the lobby. It may join again.
	ActionRemove Action = "remove"
	// ActionBan is ActionRemove, and refuses the participant's joins until ActionUnban or the end of the lesson.
	ActionBan   Action = "ban"
	ActionUnban Action = "unban"
)

// Actions on the whole meeting.
const (
	// ActionAdmitAll admits the participants whom the lobby had at ClientMessage.LobbyVersion, connected or not,
	// unless they were removed since.
	ActionAdmitAll Action = "admit_all"
	// ActionMuteAll sets Settings.MuteAll, revokes PermissionSpeak and turns off what is no longer permitted.
	ActionMuteAll Action = "mute_all"
	// ActionStopAllAudio is ActionStopAudio for all but the teachers.
	ActionStopAllAudio Action = "stop_all_audio"
	// ActionUnmuteAll clears Settings.MuteAll. It turns nothing on.
	ActionUnmuteAll    Action = "unmute_all"
	ActionLock         Action = "lock"
	ActionUnlock       Action = "unlock"
	ActionEnableLobby  Action = "enable_lobby"
	ActionDisableLobby Action = "disable_lobby"
	ActionEnableChat   Action = "enable_chat"
	ActionDisableChat  Action = "disable_chat"
	// ActionDisableCameras and ActionDisableScreens also turn off what is no longer permitted.
	ActionDisableCameras Action = "disable_cameras"
	ActionEnableCameras  Action = "enable_cameras"
	ActionDisableScreens Action = "disable_screens"
	ActionEnableScreens  Action = "enable_screens"
	// ActionSetTeacherAbsence sets Settings.TeacherAbsence to Moderate.Policy.
	ActionSetTeacherAbsence Action = "set_teacher_absence"
	// ActionEnd ends the lesson and removes every member. Only a teacher's join starts it again.
	ActionEnd Action = "end"
)

// Moderate is a teacher's request. It is a roster request: durable, idempotent and acknowledged.
type Moderate struct {
	Action          Action          `json:"action"`
	ParticipantID   string          `json:"participant_id,omitempty"`
	Policy          AbsencePolicy   `json:"policy,omitempty"`
	Rooms           *RoomPlan       `json:"rooms,omitempty"`
	Room            int             `json:"room,omitempty"`
	DurationSeconds int             `json:"duration_s,omitempty"`
	Poll            *PollDefinition `json:"poll,omitempty"`
	Scope           RecordingScope  `json:"scope,omitempty"`
}

// MaxSpotlightCount is the most members with Member.Spotlighted.
const MaxSpotlightCount = 4

// Lobby replaces a teacher's list of waiting participants.
type Lobby struct {
	// Count may exceed the length of Participants.
	Count int `json:"count"`
	// Participants has those who have waited longest, in order of arrival.
	Participants []LobbyParticipant `json:"participants,omitempty"`
	// Version is the value for ClientMessage.LobbyVersion.
	Version uint64 `json:"version,omitempty"`
}

// LobbyParticipant is one entry of a Lobby or of Bans.
type LobbyParticipant struct {
	ID   string `json:"id"`
	Name string `json:"name,omitempty"`
}

// Bans replaces a teacher's list of the lesson's banned participants.
type Bans struct {
	Participants []LobbyParticipant `json:"participants,omitempty"`
}

// Enforcement is pending from before the acknowledgement of a Moderate until every forwarder has confirmed its effect
// or has been replaced. After a change of the owner gateway it is pending until they have confirmed the roster.
type Enforcement struct {
	Pending bool `json:"pending,omitempty"`
}
