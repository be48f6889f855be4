-- +goose Up
-- A column that ends in _ms is a Unix millisecond. recorded_ms is the global controllers' time at
-- the insertion, and alone decides expiry. The other times come from gateways, and are only data.

-- It has one row.
CREATE TABLE history_settings (
    -- The store names this random ID, and gives its events to no other database.
    database_id text NOT NULL,
    -- When it got that ID.
    first_use_ms bigint NOT NULL,
    retention_seconds bigint NOT NULL,
    recording_retention_seconds bigint NOT NULL
);
INSERT INTO history_settings VALUES ('', 0, 365 * 24 * 60 * 60, 90 * 24 * 60 * 60);

CREATE TABLE outbox_cursors (
    outbox_id id_text PRIMARY KEY,
    cursor_json text NOT NULL
);

CREATE TABLE lessons (
    meeting_id id_text NOT NULL,
    lesson_id bigint NOT NULL,
    -- The least and the greatest time of a join or leave.
    first_ms bigint NOT NULL,
    last_ms bigint NOT NULL,
    recorded_ms bigint NOT NULL,
    PRIMARY KEY (meeting_id, lesson_id)
);
CREATE INDEX lessons_by_start ON lessons (first_ms);
CREATE INDEX lessons_by_expiry ON lessons (recorded_ms);

CREATE TABLE open_sessions (
    lesson_id bigint NOT NULL,
    joined_ms bigint NOT NULL,
    roster_version bigint NOT NULL,
    outbox_id id_text NOT NULL,
    meeting_id id_text NOT NULL,
    participant_id id_text NOT NULL,
    name text NOT NULL,
    role text NOT NULL,
    PRIMARY KEY (meeting_id, joined_ms, participant_id, lesson_id)
);
CREATE INDEX open_sessions_by_participant ON open_sessions (participant_id);

CREATE TABLE ended_sessions (
    lesson_id bigint NOT NULL,
    joined_ms bigint NOT NULL,
    left_ms bigint NOT NULL,
    -- Negative for a session that ended in its first millisecond, since another can have the same joined_ms. Otherwise 0.
    discriminator bigint NOT NULL,
    meeting_id id_text NOT NULL,
    participant_id id_text NOT NULL,
    name text NOT NULL,
    role text NOT NULL,
    end_reason text NOT NULL,
    PRIMARY KEY (meeting_id, joined_ms, participant_id, lesson_id, discriminator)
);
CREATE INDEX ended_sessions_by_participant ON ended_sessions (participant_id, joined_ms);
CREATE INDEX ended_sessions_by_join ON ended_sessions (joined_ms);

CREATE TABLE audit_events (
    -- commit_order, roster_key and event_index order a meeting's events.
    commit_order bigint NOT NULL,
    event_index bigint NOT NULL,
    roster_version bigint NOT NULL,
    lesson_id bigint NOT NULL,
    event_ms bigint NOT NULL,
    recorded_ms bigint NOT NULL,
    meeting_id id_text NOT NULL,
    roster_key id_text NOT NULL,
    kind text NOT NULL,
    action text NOT NULL,
    participant_id id_text NOT NULL,
    name text NOT NULL,
    role text NOT NULL,
    actor_id id_text NOT NULL,
    token_id text NOT NULL,
    PRIMARY KEY (meeting_id, commit_order, roster_key, event_index)
);
CREATE INDEX audit_events_by_expiry ON audit_events (recorded_ms);
CREATE INDEX audit_events_by_participant ON audit_events (participant_id);
CREATE INDEX audit_events_by_actor ON audit_events (actor_id);
CREATE INDEX audit_events_of_revocations ON audit_events (meeting_id) WHERE action LIKE 'revoke_token:%';

CREATE TABLE webhook_events (
    sequence_number bigint PRIMARY KEY,
    event_ms bigint NOT NULL,
    recorded_ms bigint NOT NULL,
    roster_version bigint NOT NULL,
    event_id id_text NOT NULL,
    participant_id id_text NOT NULL,
    actor_id id_text NOT NULL,
    event_json text NOT NULL,
    -- event_id contains roster_version, which makes the index grow at its end.
    UNIQUE (roster_version, event_id)
);
CREATE INDEX webhook_events_by_expiry ON webhook_events (recorded_ms);

CREATE TABLE rejected_events (
    event_id id_text PRIMARY KEY,
    recorded_ms bigint NOT NULL,
    attempt_count bigint NOT NULL,
    status_code bigint NOT NULL,
    participant_id id_text NOT NULL,
    actor_id id_text NOT NULL,
    event_json text NOT NULL
);
CREATE INDEX rejected_events_by_attempts ON rejected_events (attempt_count, event_id);

-- It has one row, whose lock makes sequence numbers follow the commit order.
CREATE TABLE webhook_state (
    last_sequence_number bigint NOT NULL,
    delivered_sequence_number bigint NOT NULL,
    -- The greatest recorded_ms of an expired event.
    expired_ms bigint NOT NULL,
    -- When a gateway with a webhook last ran, on the clock of recorded_ms.
    sender_seen_ms bigint NOT NULL
);
INSERT INTO webhook_state VALUES (0, 0, 0, 0);
