# The platforms' APIs and TURN against their references

**Problem.** The adapters accepted every parameter that they did not know. The rule is now: one that changes the answer, or who may do what, is applied or refused. A model made this comparison by reading; no real platform was run. Bold entries [were wrong](bugs/platform-parameters-ignored.md).

**Sources.** BigBlueButton's `api.md` with the tables of `create`, `join` and `getRecordings`, and `calcGuestStatus`; Moodle's `meeting.php`, `recording_proxy.php`, the join of `bigbluebutton_proxy.php` and `mod/lti/auth.php`; Canvas's `big_blue_button_conference.rb`; Greenlight 3 with `bigbluebutton-api-ruby`; pion/turn 5.1.5. The full texts of LTI 1.3 and RFC 8656 were not available. Those two tables rest on the validation steps that implementations quote, and otherwise on the model's knowledge.

## BigBlueButton's parameters

| Call | Applied | Refused | No effect |
|---|---|---|---|
| All | `checksum` of four hashes; a query or form; **a literal `;`** | A multipart form; parameters in both places | |
| `create` | `meetingID`, `name`, both passwords, `meta_*`, `guestPolicy`, `record` (**absent in a repetition**), `autoStartRecording`, `endWhenNoModerator`, the locks of camera, microphone and public chat, **`lockSettingsLockOnJoin`**, `disabledFeatures=chat,screenshare`, **`disabledFeaturesExclude`** | `maxParticipants`, `duration`, `meetingCameraCap`, `webcamsOnlyForModerator`, `lockSettingsHideUserList`, `isBreakout`, the moderator's delay; **`allowStartStopRecording=false` with an automatic start, `allowModsToUnmuteUsers`, `breakoutRoomsRecord`, `breakoutRoomsEnabled=false`, both `meetingExpire*`**; disabling `privateChat`, `breakoutRooms`, `polls`, **`captions`, or `liveTranscription` where it exists** | Always true here: `lockSettingsDisablePrivateChat`, `breakoutRoomsPrivateChatEnabled`, `userCameraCap`. No such feature: dial-in, slides, notes, whiteboard, learning dashboard, `groups`, callbacks. Presentation: texts, banner, logo, layout, `muteOnStart`, `notifyRecordingIsOn`, `loginURL`, `logoutURL`, client settings |
| `join` | `fullName`, `userID`, `role`, `password`, `createTime`, `redirect`, **`errorRedirectUrl`, `guest=false`** | Another `role` | `avatarURL`, `userdata-*`, `webVoiceConf`, `excludeFromDashboard` |
| `end`, `isMeetingRunning`, `getMeetingInfo` | `meetingID`; the `password` of `end` | | |
| `getRecordings` | `meetingID`, `recordID` (**also its start**), `state` (**also `processing`**, [**also in `any`**](bugs/any-state-omits-processing.md)), `meta_*`, **`offset`, `limit`** | A `limit` outside 1 to 100 | |
| `publish`, `update`, `deleteRecordings` | `recordID` (**with its unfinished parts**), `publish`, `meta_*` | `protect=true` | |

## Differences that remain

| Difference | Reason |
|---|---|
| Teachers can always stop a camera, and the history always keeps events | `allowModsToEjectCameras=false` and `meetingKeepEvents=false` are the defaults, so they cannot be refused |
| `disabledFeatures=chat,screenshare` spares teachers | The released manual says so |
| `ALWAYS_DENY` refuses a student with `guest=false` too | It is the lesson's lock |
| No recording has the state `deleted` | A deletion erases its metadata |
| `create` lacks `duplicateWarning`, `parentMeetingID`, `dialNumber` and `hasUserJoined`. A meeting also lacks `metadata`, `maxUsers`, `listenerCount`, `isBreakout` and an attendee's `isPresenter`, `isListeningOnly` and `clientType`. `join` has only `url`. A recording lacks `protected`, `isBreakout`, `processingTime` and previews | The code read of the three platforms needs none of them |
| Greenlight lists recordings only after its re-sync, and its stored links expire after 24 hours | It needs the callback, which would be a new feature. `protected=true` would make it fetch fresh links, but promises single-use ones |

All three platforms' default requests are accepted.

## LTI 1.3

| Part | Applied | Refused | No effect |
|---|---|---|---|
| Login | `iss`, `client_id`, `login_hint`, `lti_message_hint` ([**once**](bugs/lti-button-works-once.md)) | Another issuer or client | `lti_deployment_id`, whose signed claim decides; `lti_storage_target`; `target_link_uri`, except to recognize deep linking |
| ID token | RS256, `iss`, `aud`, `azp`, `exp`, `nbf`, `nonce`, `version`, `deployment_id`, `message_type` | Other algorithms and types; `error` | `state` and `iat`: the nonce is bound to the cookie, and expires |
| Launch | `sub`, names, `context.id`, course roles | No user, course or course role, as with the nonstandard `membership#TeachingAssistant` | `resource_link`, since a course has one meeting; `custom`, `launch_presentation`, services |
| Deep linking | `deep_link_return_url`, `accept_types`, `data` | No `ltiResourceLink` | The other hints: there is one item |

`exp` has no leeway, which is optional. A further audience is trusted if `azp` names the tool. While a platform's key URL fails, launches fail after at most 10 minutes, because that bounds the use of a withdrawn key.

## TURN

| Request | Result | RFC 8656 |
|---|---|---|
| `Allocate` over UDP, `Refresh`, `CreatePermission`, `ChannelBind`, `Send`, `LIFETIME` | Applied. A lifetime below 10 minutes is granted as requested | At least 10 minutes |
| `DONT-FRAGMENT`, an unknown required attribute | 420 | The same |
| **`EVEN-PORT`**, `RESERVATION-TOKEN` | 508 | The same, if it cannot be satisfied |
| **A TCP or IPv6 relay** | 442, 440 | The same |
| **A peer that is no forwarder** | 403 | The same |
| **A request without an allocation, or for another user's** | 437, 441 | The same |

For the last three rows, the server [corrects the library's answers](bugs/turn-refusals-have-wrong-codes.md).
