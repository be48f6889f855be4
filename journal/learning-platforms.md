# Learning platforms

**Problem.** A school had to program a portal. Options without numbers were compared by reading the clients of Moodle (`mod/bigbluebuttonbn`) and Canvas (`big_blue_button_conference.rb`).

## Secrets

| Option | Result |
|---|---|
| Derive them from `token.keys` | Backups would lack them, but every key rotation would disconnect every school |
| Store them, and revoke by deletion | A restore revives a deleted one |
| Store them, and give each the ID and time of issue of an API token | Chosen. Revocation, the restore's cutoff and the repair from the audit log apply unchanged. The price is a new secret for every school after a restore |

The school's name is in the URL's path, so a request costs at most four checksums. Canvas builds `https://DOMAIN/bigbluebutton/api/`, so its domain carries that path.

## `create`

Each student's click in Moodle calls `create` if `getMeetingInfo` finds nothing, and Canvas calls it for every join.

| Option | Result |
|---|---|
| A gateway reads, and then adds a schedule | Concurrent clicks split the class |
| Round the start to a time slot | The same, at each boundary |
| Reuse the lesson until its schedule expires | For 2 hours Moodle would send no changed setting, and two lessons would share their join URLs and `recordID` |
| The leader returns the active lesson or replaces it | Chosen. A repeated `create` is one read |

Both platforms send `record=false` by default. It can be neither refused nor ignored, hence `policy.recording_disabled`. Moodle knows only the `recordID` that equals `internalMeetingID`, so a lesson's recordings are formats of one.

## `join`

The response is the meeting page with the token in it, because a browser's history keeps the targets of redirects. The signed URL cannot be single-use: both platforms sign the same one when a student returns.
