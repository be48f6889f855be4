-- +goose Up
-- A tombstone. It outlives the audit record, because a backup of any age can bring the erased events back.
CREATE TABLE erasures (
    participant_id id_text PRIMARY KEY,
    -- The sessions that began up to this time, and the other events up to it, are erased.
    erased_ms bigint NOT NULL,
    -- While it is 1, webhook_events may have erased rows up to pending_sequence_number.
    is_pending bigint NOT NULL,
    pending_sequence_number bigint NOT NULL
);
CREATE INDEX erasures_by_time ON erasures (erased_ms);
CREATE INDEX pending_erasures ON erasures (participant_id) WHERE is_pending = 1;
-- event_ms is from the clock of the command's host alone.
INSERT INTO erasures SELECT participant_id, max(CASE WHEN event_ms < recorded_ms THEN event_ms ELSE recorded_ms END), 0, 0
    FROM audit_events WHERE meeting_id = '-' AND action = 'erase_participant' GROUP BY participant_id;

-- The cursor's values at the last maintenance passes, oldest first.
CREATE TABLE outbox_watermarks (
    outbox_id id_text PRIMARY KEY,
    watermarks_json text NOT NULL
);

-- It has one row.
CREATE TABLE store_heartbeat (
    -- When an ingester last reached both its store and this database, on the database's clock.
    heartbeat_ms bigint NOT NULL
);
INSERT INTO store_heartbeat VALUES (0);
