openapi: 3.1.0
info:
  title: galemeet HTTP API
  version: "1"
  description:
    Every gateway serves this API for the whole cluster. docs/api.md has examples.
    The scope of an operation is its tag. A token with the scope read may also call every GET but those below /v1/webhook/.
    The scope fleet permits the operations below /v1/webhook/ only together with read or meetings.
    A token's meeting prefix that ends with one of -_.:@+= covers every ID that starts with it.
    No token's prefix covers a registered school with a longer name, so school-1 and school-1- omit school-1-b.math once school-1-b is registered.
    A body may have 64 KiB, that of a moderation 256 KiB and that of a bulk request 1 MiB. A gateway serves
    128 requests at once, and one caller gets four fifths of those that the others leave. It serves one meeting prefix one list
    beyond 1,000 items or 1 MiB of schedules at a time, and 1,000 teachers' tokens per second. A request beyond that waits for up to 5 s, and then gets 503.
security:
  - apiToken: []
paths:
  /v1/tokens:
    post:
      operationId: issueToken
      tags: [meetings]
      summary: Issue a token for one participant and meeting. The first join creates the meeting.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf: [{$ref: "#/components/schemas/TokenOptions"}, {$ref: "#/components/schemas/TokenHolder"}]
              unevaluatedProperties: false
              required: [meeting_id]
              properties:
                meeting_id: {$ref: "#/components/schemas/ID"}
      responses:
        "200":
          description: The token, and a link to the meeting page.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/IssuedToken"
                required: [redirect_link]
                properties:
                  redirect_link: {type: string, format: uri, description: "It opens the meeting page with the token for 60 s. Unlike link, it leaves no lasting credential in the browser's history."}
        default: {$ref: "#/components/responses/Error"}
  /v1/meetings/{meeting_id}/tokens:
    parameters: [{$ref: "#/components/parameters/MeetingID"}]
    post:
      operationId: issueClassTokens
      tags: [meetings]
      summary: Issue the tokens of a whole class, in a body of at most 1 MiB. If one participant is invalid or repeated, none is issued.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/TokenOptions"
              unevaluatedProperties: false
              required: [participants]
              properties:
                participants: {type: array, minItems: 1, maxItems: 5000, description: "At most 1,000 are teachers.", items: {$ref: "#/components/schemas/TokenHolder", unevaluatedProperties: false}}
      responses:
        "200":
          description: The tokens, in the order of participants.
          content:
            application/json:
              schema: {type: object, properties: {tokens: {type: array, items: {$ref: "#/components/schemas/IssuedToken"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/meetings:
    get:
      operationId: listMeetings
      tags: [meetings]
      summary: List the meetings that have members, in order of their ID. A meeting has one entry for each of its running lessons.
      parameters: [{$ref: "#/components/parameters/Limit"}, {$ref: "#/components/parameters/PageToken"}]
      responses:
        "200":
          description: The meetings.
          content:
            application/json:
              schema:
                type: object
                properties:
                  next_page_token: {$ref: "#/components/schemas/NextPageToken"}
                  meetings:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {$ref: "#/components/schemas/ID"}
                        lesson_id: {$ref: "#/components/schemas/LessonID", description: Absent for an unscheduled lesson.}
                        zone: {type: string}
                        member_count: {type: integer}
                        owner_gateway: {type: string}
                        forwarders: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/meetings/{meeting_id}:
    parameters: [{$ref: "#/components/parameters/MeetingID"}]
    get:
      operationId: describeMeeting
      tags: [meetings]
      parameters: [{$ref: "#/components/parameters/RunningLessonID"}]
      summary: Get the roster, lobby and assignment of a running meeting.
      responses:
        "200":
          description: The meeting.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Meeting"}
        default: {$ref: "#/components/responses/Error"}
  /v1/meetings/{meeting_id}/participants/{participant_id}:
    parameters:
      - $ref: "#/components/parameters/MeetingID"
      - {name: participant_id, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
    get:
      operationId: describeParticipant
      tags: [meetings]
      parameters: [{$ref: "#/components/parameters/RunningLessonID"}]
      summary: Get one member's connections, bandwidth estimate and layers.
      responses:
        "200":
          description: The member.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Participant"}
        default: {$ref: "#/components/responses/Error"}
  /v1/meetings/{meeting_id}/moderation:
    parameters: [{$ref: "#/components/parameters/MeetingID"}]
    post:
      operationId: moderateMeeting
      tags: [meetings]
      parameters: [{$ref: "#/components/parameters/RunningLessonID"}]
      summary: Apply a teacher's action to a running meeting, also on a teacher. The response follows the commit. Before the meeting runs it is 404; use a schedule's policy then.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [action]
              properties:
                action:
                  enum: [admit, mute, allow_to_speak, reset_permission, stop_audio, stop_video, lower_hand, spotlight, unspotlight, move_to_room, allow_captions, revoke_captions,
                         remove, ban, unban,
                         admit_all, stop_all_audio, mute_all, unmute_all, lock, unlock, enable_lobby, disable_lobby, enable_chat,
                         disable_chat, enable_cameras, disable_cameras, enable_screens, disable_screens, set_teacher_absence,
                         start_recording, pause_recording, stop_recording, enable_automatic_captions, disable_automatic_captions,
                         open_rooms, close_rooms, set_room_timer, open_poll, close_poll, end]
                participant_id:
                  $ref: "#/components/schemas/ID"
                  description: Required for the actions from admit to unban, and refused for the others.
                policy: {enum: [continue, mute, end], description: Required for set_teacher_absence.}
                scope: {$ref: "#/components/schemas/RecordingScope", description: "For start_recording, which also resumes. The default is the previous scope, or teachers."}
                room: {$ref: "#/components/schemas/Room", description: For move_to_room.}
                duration_s: {type: integer, minimum: 0, maximum: 14400, description: "For open_rooms and set_room_timer. The rooms close after this time, or with 0 never."}
                rooms:
                  type: object
                  description: Required for open_rooms. At most 1,000 participants are in breakout rooms.
                  additionalProperties: false
                  required: [count]
                  properties:
                    count: {type: integer, minimum: 1, maximum: 100}
                    groups: {type: array, items: {type: array, items: {$ref: "#/components/schemas/ID"}}, description: "The participants of room 1, room 2 and so on. They may join later."}
                    random: {type: boolean, description: Distribute the other present students evenly.}
                    self_select: {type: boolean, description: Everybody may change rooms.}
                poll: {$ref: "#/components/schemas/PollDefinition", description: Required for open_poll. A lesson has at most 50 polls and 50000 votes.}
      responses:
        "200":
          description: The action is durable.
          content:
            application/json:
              schema: {type: object, properties: {roster_version: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/meetings/{meeting_id}/chat:
    parameters: [{$ref: "#/components/parameters/MeetingID"}]
    post:
      operationId: sendChat
      tags: [meetings]
      parameters: [{$ref: "#/components/parameters/RunningLessonID"}]
      summary: Write to a running lesson's chat, with the caller's ID as the name. The response follows the commit.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: At most one of to, room and all_rooms. The default is all rooms.
              additionalProperties: false
              required: [text]
              properties:
                text: {type: string, description: 1 to 1000 bytes.}
                to: {$ref: "#/components/schemas/ID", description: The member who gets a private message.}
                room: {$ref: "#/components/schemas/Room"}
                all_rooms: {type: boolean}
      responses:
        "200":
          description: The message is durable.
          content:
            application/json:
              schema: {type: object, properties: {roster_version: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/meetings/{meeting_id}/polls:
    parameters: [{$ref: "#/components/parameters/MeetingID"}, {name: lesson_id, in: query, required: true, schema: {$ref: "#/components/schemas/LessonID"}}]
    get:
      operationId: listPolls
      tags: [meetings]
      summary: List the polls of a running or past lesson.
      responses:
        "200":
          description: The polls in order of opening.
          content:
            application/json:
              schema: {type: object, required: [polls], properties: {polls: {type: array, items: {$ref: "#/components/schemas/Poll"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/meetings/{meeting_id}/polls.csv:
    parameters: [{$ref: "#/components/parameters/MeetingID"}, {name: lesson_id, in: query, required: true, schema: {$ref: "#/components/schemas/LessonID"}}]
    get:
      operationId: exportPolls
      tags: [meetings]
      summary: The polls as CSV, with one row per named vote and one for each option's other votes.
      responses:
        "200":
          description: "Columns: poll_number, question, option, vote_count, participant_id, name."
          content:
            text/csv:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/meetings/{meeting_id}/captions:
    parameters: [{$ref: "#/components/parameters/MeetingID"}]
    post:
      operationId: sendCaption
      tags: [meetings]
      parameters: [{$ref: "#/components/parameters/RunningLessonID"}]
      summary: Show a caption to one room of a running lesson. The response follows the commit.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [text]
              properties:
                text: {type: string, description: 1 to 1000 bytes.}
                speaker_id: {$ref: "#/components/schemas/ID", description: "A member of the room. A recording of the teachers omits a caption without one."}
                room: {$ref: "#/components/schemas/Room", description: "The default is the speaker's room, else the main room."}
                start_unix_ms: {type: integer, minimum: 0, description: The start of the speech. The default is duration_ms before the commit.}
                duration_ms: {type: integer, minimum: 0, maximum: 30000}
      responses:
        "200":
          description: The caption is durable.
          content:
            application/json:
              schema: {type: object, properties: {roster_version: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/meetings/{meeting_id}/captions.vtt:
    parameters: [{$ref: "#/components/parameters/MeetingID"}, {name: lesson_id, in: query, required: true, schema: {$ref: "#/components/schemas/LessonID"}}]
    get:
      operationId: exportCaptions
      tags: [meetings]
      parameters: [{name: room, in: query, description: The default is the main room., schema: {$ref: "#/components/schemas/Room"}}]
      summary: The captions of one room of a running or past lesson.
      responses:
        "200":
          description: WebVTT, timed from the lesson's first join. A voice tag names each speaker.
          content:
            text/vtt:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/meetings/{meeting_id}/attendance:
    parameters: [{$ref: "#/components/parameters/MeetingID"}, {$ref: "#/components/parameters/LessonID"}]
    get:
      operationId: readAttendance
      parameters: [{$ref: "#/components/parameters/Limit"}, {$ref: "#/components/parameters/PageToken"}]
      tags: [meetings]
      summary: List the present members, and the sessions that ended within the retention time. 404 if there are none and the meeting is not running.
      responses:
        "200":
          description: The sessions in order of joining.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Sessions"}
        default: {$ref: "#/components/responses/Error"}
  /v1/meetings/{meeting_id}/attendance.csv:
    parameters: [{$ref: "#/components/parameters/MeetingID"}, {$ref: "#/components/parameters/LessonID"}]
    get:
      operationId: exportAttendance
      tags: [meetings]
      summary: The attendance as CSV with a byte order mark, safe to open in a spreadsheet. A cell that one would evaluate gets an apostrophe.
      responses:
        "200":
          description: "Columns: participant_id, name, role, joined_at, left_at, duration_s, end_reason, lesson_id."
          content:
            text/csv:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/recordings:
    parameters:
      - {$ref: "#/components/parameters/AttendanceMeetingPrefix"}
      - {$ref: "#/components/parameters/AttendanceMeetingID"}
      - {$ref: "#/components/parameters/LessonID"}
      - {$ref: "#/components/parameters/AttendanceParticipantID"}
      - {$ref: "#/components/parameters/AttendanceFrom"}
      - {$ref: "#/components/parameters/AttendanceTo"}
      - {$ref: "#/components/parameters/AttendanceTimeZone"}
      - {$ref: "#/components/parameters/Limit"}
      - {$ref: "#/components/parameters/PageToken"}
    get:
      operationId: listRecordings
      tags: [meetings]
      summary: List recordings. participant_id selects those with that participant's voice, camera or screen.
      responses:
        "200":
          description: The recordings by meeting and start.
          content:
            application/json:
              schema: {type: object, properties: {recordings: {type: array, items: {$ref: "#/components/schemas/Recording"}}, next_page_token: {$ref: "#/components/schemas/NextPageToken"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/recordings/{recording_id}:
    parameters: [{$ref: "#/components/parameters/RecordingID"}]
    get:
      operationId: getRecording
      tags: [meetings]
      summary: Describe a recording.
      responses:
        "200":
          description: The recording.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Recording"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: updateRecording
      tags: [meetings]
      summary: Publish or unpublish a recording, or merge up to 16 KiB of metadata. An empty value deletes its key.
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {published: {type: boolean}, metadata: {type: object, additionalProperties: {type: string}}}}
      responses:
        "200":
          description: The changed recording.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Recording"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteRecording
      tags: [meetings]
      summary: Delete a recording permanently. A running or paused one is refused.
      responses:
        "200":
          description: No link plays it any more.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/recordings/{recording_id}/links:
    parameters: [{$ref: "#/components/parameters/RecordingID"}]
    post:
      operationId: shareRecording
      tags: [meetings]
      summary: Issue a link with which anybody can play the recording.
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {lifetime_s: {type: integer, minimum: 1, maximum: 31622400, default: 604800}}}
      responses:
        "200":
          description: The link.
          content:
            application/json:
              schema: {type: object, properties: {link: {type: string, format: uri}, token_id: {type: string}, expires_at: {type: string, format: date-time}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/attendance:
    parameters:
      - {$ref: "#/components/parameters/AttendanceMeetingPrefix"}
      - {$ref: "#/components/parameters/AttendanceMeetingID"}
      - {$ref: "#/components/parameters/LessonID"}
      - {$ref: "#/components/parameters/AttendanceParticipantID"}
      - {$ref: "#/components/parameters/AttendanceFrom"}
      - {$ref: "#/components/parameters/AttendanceTo"}
      - {$ref: "#/components/parameters/AttendanceTimeZone"}
      - {$ref: "#/components/parameters/Limit"}
      - {$ref: "#/components/parameters/PageToken"}
    get:
      operationId: searchAttendance
      tags: [meetings]
      summary: List the sessions of the token's meetings. Over 100,000 need a limit.
      responses:
        "200":
          description: The sessions in order of joining; grouped by meeting if a prefix applies and participant_id does not.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Sessions"}
        default: {$ref: "#/components/responses/Error"}
  /v1/attendance.csv:
    parameters:
      - {$ref: "#/components/parameters/AttendanceMeetingPrefix"}
      - {$ref: "#/components/parameters/AttendanceMeetingID"}
      - {$ref: "#/components/parameters/LessonID"}
      - {$ref: "#/components/parameters/AttendanceParticipantID"}
      - {$ref: "#/components/parameters/AttendanceFrom"}
      - {$ref: "#/components/parameters/AttendanceTo"}
      - {$ref: "#/components/parameters/AttendanceTimeZone"}
      - {$ref: "#/components/parameters/Limit"}
      - {$ref: "#/components/parameters/PageToken"}
    get:
      operationId: exportSearchedAttendance
      tags: [meetings]
      summary: The sessions of /v1/attendance as CSV.
      responses:
        "200":
          description: The columns of a meeting's attendance.csv, and meeting_id.
          headers:
            Galemeet-Next-Page-Token: {schema: {$ref: "#/components/schemas/NextPageToken"}}
          content:
            text/csv:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/attendance/lessons:
    parameters:
      - {$ref: "#/components/parameters/AttendanceMeetingPrefix"}
      - {$ref: "#/components/parameters/AttendanceMeetingID"}
      - {$ref: "#/components/parameters/LessonID"}
      - {$ref: "#/components/parameters/AttendanceParticipantID"}
      - {$ref: "#/components/parameters/AttendanceFrom"}
      - {$ref: "#/components/parameters/AttendanceTo"}
      - {$ref: "#/components/parameters/AttendanceTimeZone"}
      - {$ref: "#/components/parameters/Limit"}
      - {$ref: "#/components/parameters/PageToken"}
    get:
      operationId: listAttendedLessons
      tags: [meetings]
      summary: List the past and running lessons that have had a member.
      responses:
        "200":
          description: The lessons in order of their first join.
          content:
            application/json:
              schema:
                type: object
                properties:
                  next_page_token: {$ref: "#/components/schemas/NextPageToken"}
                  lessons:
                    type: array
                    items:
                      type: object
                      required: [meeting_id, started_at, participant_count]
                      properties:
                        meeting_id: {$ref: "#/components/schemas/ID"}
                        lesson_id: {$ref: "#/components/schemas/LessonID"}
                        started_at: {type: string, format: date-time}
                        ended_at: {type: string, format: date-time, description: Absent while the lesson has a member.}
                        participant_count: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/meetings/{meeting_id}/quality:
    parameters: [{$ref: "#/components/parameters/MeetingID"}]
    get:
      operationId: readQuality
      parameters:
        - {name: lesson_id, in: query, required: true, schema: {$ref: "#/components/schemas/LessonID"}}
        - {name: participant_id, in: query, schema: {$ref: "#/components/schemas/ID"}, description: List only this participant's sessions. The causes stay the same.}
      tags: [meetings]
      summary: Name the likely causes of a lesson's impaired media, with the timeline of each session.
      responses:
        "200":
          description: Both lists start with the worst item, and have at most 100. docs/quality.md defines the kinds, and api/signaling/quality.go the metrics.
          content:
            application/json:
              schema:
                type: object
                required: [meeting_id, lesson_id, started_at, participant_count, cause_count, causes, session_count, sessions]
                properties:
                  meeting_id: {$ref: "#/components/schemas/ID"}
                  lesson_id: {$ref: "#/components/schemas/LessonID"}
                  started_at: {type: string, format: date-time}
                  ended_at: {type: string, format: date-time, description: Absent while the lesson has a member.}
                  participant_count: {type: integer}
                  cause_count: {type: integer}
                  causes: {type: array, items: {$ref: "#/components/schemas/QualityCause"}}
                  session_count: {type: integer}
                  sessions: {type: array, items: {$ref: "#/components/schemas/QualitySession"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/meetings/{meeting_id}/audit:
    parameters: [{$ref: "#/components/parameters/MeetingID"}]
    get:
      operationId: readAudit
      parameters: [{$ref: "#/components/parameters/Limit"}, {$ref: "#/components/parameters/PageToken"}]
      tags: [meetings]
      summary: List the moderation actions, teacher tokens and schedule changes within the retention time.
      responses:
        "200":
          description: The events in commit order.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Events"}
        default: {$ref: "#/components/responses/Error"}
  /v1/schedules:
    get:
      operationId: listSchedules
      tags: [meetings]
      summary: List the scheduled lessons. More than 250,000 need a limit.
      parameters: &scheduleListParameters
        - {name: meeting_prefix, in: query, schema: {$ref: "#/components/schemas/ID"}, description: It matches as an API token's prefix does.}
        - {name: from, in: query, schema: {type: string}, description: The first date (2030-09-02) or date-time of the start.}
        - {$ref: "#/components/parameters/AttendanceTo"}
        - {$ref: "#/components/parameters/AttendanceTimeZone"}
        - {$ref: "#/components/parameters/Limit"}
        - {$ref: "#/components/parameters/PageToken"}
      responses: &scheduleListResponses
        "200":
          description: The schedules in order of their start.
          content:
            application/json:
              schema:
                type: object
                properties:
                  schedules: {type: array, items: {$ref: "#/components/schemas/Schedule"}}
                  next_page_token: {$ref: "#/components/schemas/NextPageToken"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: setSchedules
      tags: [meetings]
      summary: Store many schedules, in a body of at most 1 MiB. If one is invalid, none is stored. After a 503, send all again.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [schedules]
              properties:
                schedules: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Schedule", required: [meeting_id]}}
      responses:
        "200":
          description: All are stored.
          content:
            application/json:
              schema:
                type: object
                properties:
                  stored_count: {type: integer}
                  lesson_ids: {type: array, description: In the order of schedules., items: {$ref: "#/components/schemas/LessonID"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/schedules/{meeting_id}:
    parameters: [{$ref: "#/components/parameters/MeetingID"}]
    get:
      operationId: listMeetingSchedules
      tags: [meetings]
      summary: List the scheduled lessons of one meeting.
      parameters: *scheduleListParameters
      responses: *scheduleListResponses
    put:
      operationId: setSchedule
      tags: [meetings]
      summary: Add a lesson, or replace the one with the same start_time and keep its lesson_id. It reserves capacity, and starts overflow zones, ahead of the lesson.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Schedule"}
      responses: &scheduleResponses
        "200":
          description: The stored lesson. It is deleted once it has no members, its start is 2 hours past and its end 1 hour.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Schedule"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteSchedule
      tags: [meetings]
      summary: Remove all schedules of a meeting, or one. A deletion of many thousands can end with 503, and continues when it is repeated.
      parameters: [{name: start_time, in: query, schema: {type: string, format: date-time}, description: "Remove only the schedule with this start. It is refused while that lesson has members."}]
      responses: &emptyResponses
        "200":
          description: The request is stored.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/schedules/{meeting_id}/{lesson_id}:
    parameters:
      - {$ref: "#/components/parameters/MeetingID"}
      - {name: lesson_id, in: path, required: true, schema: {$ref: "#/components/schemas/LessonID"}}
    get:
      operationId: getSchedule
      tags: [meetings]
      summary: Get one scheduled lesson.
      responses: *scheduleResponses
    patch:
      operationId: updateSchedule
      tags: [meetings]
      summary: Move or partly change a lesson. null resets a field. A new start_time without an end_time keeps the duration.
      requestBody:
        required: true
        content:
          application/merge-patch+json:
            schema: {type: object, description: "Any fields of Schedule and of its policy, as in RFC 7396. Absent ones stay, and null resets one."}
      responses: *scheduleResponses
    delete:
      operationId: deleteLesson
      tags: [meetings]
      summary: Remove one scheduled lesson. A running one continues until it has no members.
      responses: *emptyResponses
  /v1/status:
    get:
      operationId: getStatus
      tags: [fleet]
      summary: Get the global leader's view of the zones and nodes.
      responses:
        "200":
          description: The message ClusterStatus of global_controller.proto in protobuf's JSON form, in which 64-bit integers are strings.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/provider-groups:
    get:
      operationId: listProviderGroups
      tags: [fleet]
      summary: List the provider networks whose viewers share a bottleneck, the largest first.
      responses:
        "200":
          description: The groups that are congested or limited, summed over the fleet.
          content:
            application/json:
              schema:
                type: object
                required: [groups]
                properties:
                  groups:
                    type: array
                    items:
                      type: object
                      required: [name, congested_viewer_count, limited_viewer_count, fair_share_kbps]
                      properties:
                        name: {type: string, description: "The name in the network table, or an address prefix."}
                        congested_viewer_count: {type: integer}
                        limited_viewer_count: {type: integer}
                        fair_share_kbps: {type: integer, description: The mean share of a limited viewer.}
        default: {$ref: "#/components/responses/Error"}
  /v1/drains/nodes/{node}:
    parameters: [{name: node, in: path, required: true, schema: {type: string}}]
    put:
      operationId: drainNode
      tags: [fleet]
      summary: Start to move all meetings off a forwarder or gateway. getStatus shows the progress.
      responses: *emptyResponses
    delete:
      operationId: undrainNode
      tags: [fleet]
      summary: Return a node to service.
      responses: *emptyResponses
  /v1/drains/zones/{zone}:
    parameters: [{name: zone, in: path, required: true, schema: {type: string}}]
    put:
      operationId: drainZone
      tags: [fleet]
      summary: Start to move all meetings off a zone.
      responses: *emptyResponses
    delete:
      operationId: undrainZone
      tags: [fleet]
      summary: Return a zone to service.
      responses: *emptyResponses
  /v1/audit:
    get:
      operationId: readFleetAudit
      parameters: [{$ref: "#/components/parameters/Limit"}, {$ref: "#/components/parameters/PageToken"}]
      tags: [fleet]
      summary: List the drains, revocations, replays and prunes within the retention time.
      responses:
        "200":
          description: The events in commit order.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Events"}
        default: {$ref: "#/components/responses/Error"}
  /v1/revocations/{token_id}:
    parameters: [{name: token_id, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{16}$"}}]
    put:
      operationId: revokeToken
      tags: [fleet]
      summary: Revoke one token of either kind on every gateway, permanently. That of an API token covers the tokens that it has issued.
      responses: &revocationResponses
        "200":
          description: The revocation is stored.
          content:
            application/json:
              schema:
                type: object
                required: [token_id, is_verified]
                properties:
                  token_id: {type: string}
                  is_verified: {type: boolean, description: "False for an ID, which may be mistyped and then revokes nothing. True for a token itself."}
        default: {$ref: "#/components/responses/Error"}
  /v1/meetings/{meeting_id}/revocations/{token_id}:
    parameters:
      - {$ref: "#/components/parameters/MeetingID"}
      - {name: token_id, in: path, required: true, schema: {type: string}, description: The token's ID or the token itself.}
    put:
      operationId: revokeMeetingToken
      tags: [meetings]
      summary: Revoke one token of this meeting permanently, and end its session.
      description: The API tokens of one meeting ID prefix may make 100,000 revocations.
      responses: *revocationResponses
  /v1/webhook/backlog:
    get:
      operationId: listBacklog
      tags: [fleet]
      summary: List the events that the webhook's receiver has not confirmed. A page has at most 500, and an empty one is the last.
      parameters: [{$ref: "#/components/parameters/Limit"}, {$ref: "#/components/parameters/PageToken"}]
      responses:
        "200":
          description: The events in order of delivery.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Events"
                properties:
                  backlog_count: {type: integer}
                  next_page_token: {$ref: "#/components/schemas/NextPageToken"}
        default: {$ref: "#/components/responses/Error"}
  /v1/webhook/replay:
    post:
      operationId: replayEvents
      tags: [fleet]
      summary: Deliver the events since a time again. Delivered events are kept for 3 days; 400 if some have expired.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [since], properties: {since: {type: string, format: date-time}}}
      responses:
        "200":
          description: The events are in the backlog.
          content:
            application/json:
              schema: {type: object, properties: {backlog_count: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/webhook/rejected:
    get:
      operationId: listRejected
      tags: [fleet]
      summary: List the events that the receiver has rejected, and that the webhook has set aside.
      parameters: [{$ref: "#/components/parameters/Limit"}, {$ref: "#/components/parameters/PageToken"}]
      responses:
        "200":
          description: The events in order of their IDs.
          content:
            application/json:
              schema:
                type: object
                properties:
                  next_page_token: {$ref: "#/components/schemas/NextPageToken"}
                  rejected_events:
                    type: array
                    items:
                      type: object
                      properties:
                        event: {$ref: "#/components/schemas/Events/properties/events/items"}
                        status_code: {type: integer}
                        attempt_count: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/webhook/resend:
    post:
      operationId: resendRejected
      tags: [fleet]
      summary: Try one rejected event at once, or all without event_id.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {event_id: {type: string}}}
      responses:
        "200":
          description: The events await delivery.
          content:
            application/json:
              schema: {type: object, properties: {resent_count: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
webhooks:
  events:
    post:
      operationId: receiveEvents
      summary: Attendance and audit events, sent to gateway.webhook_url at least once, in bodies of at most 64 KiB.
      security: []
      parameters:
        - name: Galemeet-Signature
          in: header
          required: true
          description: t=UNIX_SECONDS,v1=HEX, where HEX is the HMAC-SHA256 of UNIX_SECONDS, a period and the body.
          schema: {type: string}
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Events"}
      responses:
        2XX: {description: The receiver has stored the events. After any other result they are sent again.}
components:
  securitySchemes:
    apiToken: {type: http, scheme: bearer, bearerFormat: JWT, description: From galemeet token --api CALLER_ID --scope SCOPES.}
  parameters:
    MeetingID: {name: meeting_id, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
    RecordingID: {name: recording_id, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{24}$"}}
    LessonID: {name: lesson_id, in: query, schema: {$ref: "#/components/schemas/LessonID"}, description: Select one lesson.}
    RunningLessonID: {name: lesson_id, in: query, schema: {$ref: "#/components/schemas/LessonID"}, description: "The default is the lesson that a newcomer would join, unless only other lessons have members: then the one with the most."}
    AttendanceMeetingPrefix: {name: meeting_prefix, in: query, schema: {$ref: "#/components/schemas/ID"}, description: It matches like the prefix of a token.}
    AttendanceMeetingID: {name: meeting_id, in: query, schema: {$ref: "#/components/schemas/ID"}, description: Required with lesson_id.}
    AttendanceParticipantID: {name: participant_id, in: query, schema: {$ref: "#/components/schemas/ID"}}
    AttendanceFrom: {name: from, in: query, schema: {type: string}, description: "The first date (2030-09-02) or date-time of the join, or of a lesson's first join."}
    AttendanceTo: {name: to, in: query, schema: {type: string}, description: "The last date, or an exclusive date-time."}
    AttendanceTimeZone: {name: time_zone, in: query, schema: {type: string, default: UTC}, description: "The dates' time zone, such as Europe/Berlin."}
    Limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000}, description: "The most items of the page. Without it, every list but the backlog is complete, or gets 400 if it exceeds the size that its operation states."}
    PageToken: {name: page_token, in: query, schema: {type: string}, description: The next_page_token of the previous page.}
  responses:
    Error:
      description: 400, 401, 403 and 404 are final. 503 can be retried. 504 means that the action may have been applied.
      content:
        application/json:
          schema:
            type: object
            properties:
              error:
                type: object
                required: [code, message]
                properties:
                  code: {enum: [invalid_request, invalid_token, token_expired, forbidden, not_found, overloaded, unavailable, outcome_unknown]}
                  message: {type: string}
                  retry_after_ms: {type: integer}
  schemas:
    ID: {type: string, pattern: "^[A-Za-z0-9][-A-Za-z0-9_.:@+=]{0,127}$"}
    Role: {enum: [teacher, student, viewer], default: student}
    EndReason:
      enum: [left, expired, replaced, removed, banned, meeting_ended, unknown]
      description:
        Absent while the member is present. left_at is the time of the change. For expired it is one member timeout
        after the client was last heard; a takeover or a store outage restarts that timeout. unknown means that a
        restore has lost the session's end, and left_at is then the lesson's last known join or leave.
    LessonID: {type: integer, description: "It identifies a lesson among those of its meeting. It is about the first start in Unix milliseconds, and a move keeps it."}
    TokenOptions:
      type: object
      properties:
        lesson_id: {$ref: "#/components/schemas/LessonID", description: "The only lesson to which the token admits. Without lifetime_s, it must be scheduled."}
        lifetime_s:
          type: integer
          minimum: 1
          maximum: 604800
          description: Counts from now, or from a later not_before. The default is 7200, and with lesson_id the last week before that lesson expires.
        not_before: {type: string, format: date-time, description: "The token is refused before this time, at most a year ahead."}
        declared_size: {type: integer, minimum: 0, maximum: 5000, description: Expected member count.}
        zone: {type: string, description: The only zone in which the meeting may start.}
        lobby: {type: boolean, description: Wait in the lobby until a teacher is present.}
    TokenHolder:
      type: object
      required: [participant_id]
      properties:
        participant_id: {$ref: "#/components/schemas/ID"}
        role: {$ref: "#/components/schemas/Role"}
        name: {type: string, description: Display name of at most 128 bytes.}
    IssuedToken:
      $ref: "#/components/schemas/TokenHolder"
      required: [token, token_id, expires_at, link]
      properties:
        token: {type: string}
        token_id: {type: string, description: It names the token in a revocation.}
        expires_at: {type: string, format: date-time}
        link: {type: string, format: uri}
    NextPageToken: {type: string, description: Absent on the last page.}
    Settings:
      type: object
      properties:
        mute_all: {type: boolean}
        locked: {type: boolean}
        lobby: {type: boolean}
        chat_disabled: {type: boolean}
        cameras_disabled: {type: boolean}
        screens_disabled: {type: boolean}
        automatic_captions: {type: boolean, description: It has no effect without the cluster file's transcription.url.}
        teacher_absence: {enum: [continue, mute, end]}
        recording:
          type: object
          readOnly: true
          properties: {status: {enum: [waiting, running, paused]}, scope: {$ref: "#/components/schemas/RecordingScope"}, start_unix_ms: {type: integer}}
    RecordingScope: {enum: [teachers, everyone]}
    Recording:
      type: object
      properties:
        id: {type: string}
        meeting_id: {$ref: "#/components/schemas/ID"}
        lesson_id: {$ref: "#/components/schemas/LessonID"}
        start_time: {type: string, format: date-time}
        state: {enum: [recording, pending, ready, failed], description: "pending covers a pause, the wait for a recorder and the last uploads. A failed recording has no media."}
        duration_ms: {type: integer}
        size_bytes: {type: integer}
        gap_count: {type: integer, description: The gaps that failures or the wait for a recorder have caused.}
        published: {type: boolean, description: Links play only a published recording.}
        metadata: {type: object, additionalProperties: {type: string}}
    Schedule:
      type: object
      additionalProperties: false
      required: [start_time, declared_size, zone]
      properties:
        meeting_id: {$ref: "#/components/schemas/ID", description: A PUT takes it from the path.}
        lesson_id: {$ref: "#/components/schemas/LessonID", readOnly: true}
        title: {type: string, description: At most 256 bytes.}
        start_time: {type: string, format: date-time}
        end_time: {type: string, format: date-time, description: "At most 24 hours after the start. It ends no running lesson, but decides which lesson a newcomer joins."}
        declared_size: {type: integer, minimum: 1, maximum: 5000}
        zone: {type: string, description: A home zone.}
        policy:
          description: The state with which the lesson starts.
          $ref: "#/components/schemas/Settings"
          properties:
            banned_ids: {type: array, maxItems: 100, items: {$ref: "#/components/schemas/ID"}}
            record: {$ref: "#/components/schemas/RecordingScope"}
            recording_disabled: {type: boolean, description: "Stop the lesson's recording, and refuse every start until the lesson ends. It excludes record."}
            open_without_teacher: {type: boolean, description: Let students and viewers join while no teacher is present.}
    Room: {type: integer, minimum: 0, maximum: 100, description: "A breakout room's number, or 0 for the main room."}
    PollDefinition:
      type: object
      required: [question, options]
      properties:
        question: {type: string, description: 1 to 500 bytes.}
        options: {type: array, minItems: 2, maxItems: 10, uniqueItems: true, items: {type: string, description: 1 to 200 bytes.}}
        anonymous: {type: boolean}
    Poll:
      $ref: "#/components/schemas/PollDefinition"
      required: [id]
      properties:
        id: {type: integer}
        closed: {type: boolean}
        vote_count: {type: integer, description: "Absent if 0. For an open anonymous poll, only describeMeeting has it."}
        counts: {type: array, items: {type: integer}, description: The votes for each option. Absent while an anonymous poll is open.}
        votes:
          type: array
          description: Absent in an anonymous poll.
          items: {type: object, properties: {participant_id: {$ref: "#/components/schemas/ID"}, name: {type: string}, option: {type: integer, description: An index of options.}}}
    Member:
      type: object
      required: [id, index, role]
      properties:
        id: {$ref: "#/components/schemas/ID"}
        index: {type: integer}
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        microphone: {type: boolean}
        camera: {type: boolean}
        screen: {type: boolean}
        permission: {enum: [speak, muted]}
        hand_order: {type: integer, description: Present while the hand is raised. The lowest was raised first.}
        asked_to_speak: {type: boolean, description: Set by `allow_to_speak` until the member answers.}
        spotlighted: {type: boolean, description: Every page shows the member large. The action `spotlight` sets it for at most 4 members.}
        captioner: {type: boolean, description: The member may type captions. The action `allow_captions` sets it.}
        room: {$ref: "#/components/schemas/Room"}
    Meeting:
      type: object
      properties:
        id: {$ref: "#/components/schemas/ID"}
        owner_gateway: {type: string}
        assignment:
          type: object
          properties:
            epoch: {type: integer}
            zone: {type: string}
            forwarders:
              type: array
              items: {type: object, properties: {incarnation: {type: integer}, name: {type: string}, zone: {type: string}}}
        roster:
          type: object
          properties:
            version: {type: integer}
            members: {type: array, items: {$ref: "#/components/schemas/Member"}}
            settings: {$ref: "#/components/schemas/Settings"}
            rooms:
              type: object
              description: Present while breakout rooms are open.
              properties: {count: {type: integer}, self_select: {type: boolean}, end_unix_ms: {type: integer}}
        lesson_id: {$ref: "#/components/schemas/LessonID"}
        poll: {$ref: "#/components/schemas/Poll", description: "The latest one, with its first 100 votes."}
        bans:
          type: object
          properties:
            participants: {type: array, items: {type: object, properties: {id: {$ref: "#/components/schemas/ID"}, name: {type: string}}}}
        lobby:
          type: object
          properties:
            count: {type: integer}
            participants:
              type: array
              maxItems: 100
              items: {type: object, properties: {id: {$ref: "#/components/schemas/ID"}, name: {type: string}}}
    Participant:
      allOf:
        - $ref: "#/components/schemas/Member"
        - type: object
          properties:
            gateway: {type: string, description: Absent while the member has no WebSocket.}
            forwarder: {type: string, description: Absent while the member has no transport.}
            connected: {type: boolean, description: The state of the media transport.}
            estimate_kbps: {type: integer}
            tiles:
              type: array
              items:
                type: object
                properties:
                  participant_id: {type: string}
                  kind: {enum: [camera, screen]}
                  requested_layer: {type: integer}
                  forwarded_layer: {type: [integer, "null"]}
                  suspended: {type: boolean}
    QualityCause:
      type: object
      required: [kind, start_unix_ms, end_unix_ms, affected_count, freeze_ms, description]
      properties:
        kind: {enum: [uplink, downlink, round_trip, cpu, shared_path, failover, move, takeover, unknown]}
        participant_id: {$ref: "#/components/schemas/ID"}
        server: {type: string}
        start_unix_ms: {type: integer}
        end_unix_ms: {type: integer}
        affected_count: {type: integer}
        freeze_ms: {type: integer, description: The sum for the affected participants.}
        description: {type: string}
    QualitySession:
      type: object
      required: [participant_id, name, role, member_index, periods, freeze_ms, impaired_ms]
      properties:
        participant_id: {$ref: "#/components/schemas/ID"}
        name: {type: string}
        role: {$ref: "#/components/schemas/Role"}
        member_index: {type: integer}
        freeze_ms: {type: integer}
        impaired_ms: {type: integer, description: The duration of the periods with conditions.}
        periods:
          type: array
          items:
            type: object
            required: [start_unix_ms, duration_ms]
            properties:
              start_unix_ms: {type: integer}
              duration_ms: {type: integer}
              forwarder: {type: string}
              conditions: {type: array, items: {enum: [uplink, downlink, round_trip, cpu]}}
            additionalProperties: {type: integer, description: A metric that is not zero.}
        events:
          type: array
          items:
            type: object
            required: [unix_ms, kind, server]
            properties: {unix_ms: {type: integer}, kind: {enum: [failover, move, takeover]}, server: {type: string}}
    Sessions:
      type: object
      properties:
        next_page_token: {$ref: "#/components/schemas/NextPageToken"}
        sessions:
          type: array
          items:
            type: object
            required: [participant_id, name, role, joined_at]
            properties:
              participant_id: {$ref: "#/components/schemas/ID"}
              name: {type: string}
              role: {$ref: "#/components/schemas/Role"}
              joined_at: {type: string, format: date-time}
              left_at: {type: string, format: date-time}
              end_reason: {$ref: "#/components/schemas/EndReason"}
              lesson_id: {$ref: "#/components/schemas/LessonID"}
              meeting_id: {$ref: "#/components/schemas/ID", description: Only in /v1/attendance.}
    Events:
      type: object
      properties:
        next_page_token: {$ref: "#/components/schemas/NextPageToken"}
        events:
          type: array
          items:
            type: object
            required: [id, kind, time]
            properties:
              id: {type: string, description: "Equal in every delivery of the event, also after a restore."}
              recording_id: {type: string}
              kind: {enum: [joined, left, moderated, changed, poll, voted, recording_ready, recording_failed], description: Only audit logs have changed. An anonymous vote has no event.}
              poll: {$ref: "#/components/schemas/Poll", description: "At its opening, and with the counts at its close."}
              vote: {type: object, properties: {poll_id: {type: integer}, option: {type: integer}}}
              time: {type: string, format: date-time}
              meeting_id: {$ref: "#/components/schemas/ID"}
              roster_version: {type: integer, description: Orders the events of a meeting. The number after the last slash of id orders those of one version. Absent for changed.}
              lesson_id: {$ref: "#/components/schemas/LessonID"}
              participant_id: {$ref: "#/components/schemas/ID"}
              name: {type: string}
              role: {$ref: "#/components/schemas/Role"}
              joined_at: {type: string, format: date-time}
              end_reason: {$ref: "#/components/schemas/EndReason"}
              action: {type: string}
              actor_id: {type: string, description: "A teacher's participant ID, api/CALLER_ID, policy/schedule, policy/room_timer or policy/teacher_absence."}
              token_id: {type: string, description: The API token of a changed event.}
