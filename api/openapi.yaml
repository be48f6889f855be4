openapi: 3.1.0
info:
  title: galemeet HTTP API
  version: "1"
  description: Every gateway serves this API for the whole cluster. docs/api.md has examples.
security:
  - apiToken: []
paths:
  /v1/tokens:
    post:
      operationId: issueToken
      summary: Issue a token for one participant and meeting. The first join creates the meeting.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [meeting_id, participant_id]
              properties:
                meeting_id: {$ref: "#/components/schemas/ID"}
                participant_id: {$ref: "#/components/schemas/ID"}
                role: {$ref: "#/components/schemas/Role"}
                name: {type: string, description: Display name of at most 128 bytes.}
                lifetime_s: {type: integer, minimum: 1, maximum: 604800, default: 7200}
                declared_size: {type: integer, minimum: 0, maximum: 5000, description: Expected member count.}
                zone: {type: string, description: The only zone in which the meeting may start.}
                lobby: {type: boolean, description: Wait in the lobby until a teacher is present.}
      responses:
        "200":
          description: The token, and a link to the meeting page.
          content:
            application/json:
              schema:
                type: object
                required: [token, expires_at, link]
                properties:
                  token: {type: string}
                  expires_at: {type: string, format: date-time}
                  link: {type: string, format: uri}
        default: {$ref: "#/components/responses/Error"}
  /v1/meetings:
    get:
      operationId: listMeetings
      summary: List the running meetings.
      responses:
        "200":
          description: The meetings.
          content:
            application/json:
              schema:
                type: object
                properties:
                  meetings:
                    type: array
                    items:
                      type: object
                      properties:
                        id: {$ref: "#/components/schemas/ID"}
                        zone: {type: string}
                        member_count: {type: integer}
                        owner_gateway: {type: string}
                        forwarders: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/meetings/{meeting_id}:
    parameters: [{$ref: "#/components/parameters/MeetingID"}]
    get:
      operationId: describeMeeting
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
      summary: Apply a teacher's action to a running meeting. The response follows the commit.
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
                  enum: [admit, mute, allow_to_speak, reset_permission, stop_video, lower_hand, remove, ban, unban,
                         admit_all, mute_all, unmute_all, lock, unlock, enable_lobby, disable_lobby, enable_chat,
                         disable_chat, set_teacher_absence, end]
                participant_id:
                  $ref: "#/components/schemas/ID"
                  description: Required for the actions from admit to unban, and refused for the others.
                policy: {enum: [continue, mute, end], description: Required for set_teacher_absence.}
      responses:
        "200":
          description: The action is durable.
          content:
            application/json:
              schema: {type: object, properties: {roster_version: {type: integer}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/meetings/{meeting_id}/attendance:
    parameters: [{$ref: "#/components/parameters/MeetingID"}]
    get:
      operationId: readAttendance
      summary: List the present members, and the sessions that ended within the retention time.
      responses:
        "200":
          description: The sessions in order of joining.
          content:
            application/json:
              schema:
                type: object
                properties:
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
        default: {$ref: "#/components/responses/Error"}
  /v1/meetings/{meeting_id}/attendance.csv:
    parameters: [{$ref: "#/components/parameters/MeetingID"}]
    get:
      operationId: exportAttendance
      summary: The attendance as CSV that is safe to open in a spreadsheet.
      responses:
        "200":
          description: "Columns: participant_id, name, role, joined_at, left_at, duration_s, end_reason."
          content:
            text/csv:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/meetings/{meeting_id}/audit:
    parameters: [{$ref: "#/components/parameters/MeetingID"}]
    get:
      operationId: readAudit
      summary: List the moderation actions within the retention time.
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
      summary: List the scheduled meetings.
      responses:
        "200":
          description: The schedules in order of their start.
          content:
            application/json:
              schema: {type: object, properties: {schedules: {type: array, items: {$ref: "#/components/schemas/Schedule"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/schedules/{meeting_id}:
    parameters: [{$ref: "#/components/parameters/MeetingID"}]
    put:
      operationId: setSchedule
      summary: Create or replace a schedule. It reserves capacity, and starts overflow zones, ahead of the meeting.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Schedule"}
      responses:
        "200":
          description: The schedule is stored until 10 minutes after its start.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Schedule"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteSchedule
      summary: Remove a schedule, if there is one.
      responses: &emptyResponses
        "200":
          description: The request is stored.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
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
      summary: Start to move all meetings off a forwarder or gateway. getStatus shows the progress.
      responses: *emptyResponses
    delete:
      operationId: undrainNode
      summary: Return a node to service.
      responses: *emptyResponses
  /v1/drains/zones/{zone}:
    parameters: [{name: zone, in: path, required: true, schema: {type: string}}]
    put:
      operationId: drainZone
      summary: Start to move all meetings off a zone.
      responses: *emptyResponses
    delete:
      operationId: undrainZone
      summary: Return a zone to service.
      responses: *emptyResponses
webhooks:
  events:
    post:
      operationId: receiveEvents
      summary: Attendance and audit events, sent to gateway.webhook_url at least once.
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
    apiToken: {type: http, scheme: bearer, bearerFormat: JWT, description: From galemeet token --api CALLER_ID.}
  parameters:
    MeetingID: {name: meeting_id, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
  responses:
    Error:
      description: 400, 401 and 404 are final. 503 can be retried. 504 means that the action may have been applied.
      content:
        application/json:
          schema:
            type: object
            properties:
              error:
                type: object
                required: [code, message]
                properties:
                  code: {enum: [invalid_request, invalid_token, token_expired, not_found, overloaded, unavailable, outcome_unknown]}
                  message: {type: string}
                  retry_after_ms: {type: integer}
  schemas:
    ID: {type: string, pattern: "^[A-Za-z0-9][-A-Za-z0-9_.:@+=]{0,127}$"}
    Role: {enum: [teacher, student, viewer], default: student}
    EndReason: {enum: [left, expired, replaced, removed, banned, meeting_ended]}
    Schedule:
      type: object
      additionalProperties: false
      required: [start_time, declared_size, zone]
      properties:
        meeting_id: {$ref: "#/components/schemas/ID", readOnly: true}
        start_time: {type: string, format: date-time}
        declared_size: {type: integer, minimum: 1, maximum: 5000}
        zone: {type: string, description: A home zone.}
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
            settings:
              type: object
              properties:
                mute_all: {type: boolean}
                locked: {type: boolean}
                lobby: {type: boolean}
                chat_disabled: {type: boolean}
                teacher_absence: {enum: [continue, mute, end]}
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
    Events:
      type: object
      properties:
        events:
          type: array
          items:
            type: object
            required: [id, kind, time, meeting_id, roster_version]
            properties:
              id: {type: string, description: Equal in every delivery of the event.}
              kind: {enum: [joined, left, moderated]}
              time: {type: string, format: date-time}
              meeting_id: {$ref: "#/components/schemas/ID"}
              roster_version: {type: integer, description: Orders the events of a meeting.}
              participant_id: {$ref: "#/components/schemas/ID"}
              name: {type: string}
              role: {$ref: "#/components/schemas/Role"}
              joined_at: {type: string, format: date-time}
              end_reason: {$ref: "#/components/schemas/EndReason"}
              action: {type: string}
              actor_id: {type: string, description: "A teacher's participant ID, api/CALLER_ID or policy/teacher_absence."}
