-- +goose Up
-- The audit records whose effect is too slow for their insertion. A row is committed with that effect, so a refill repeats only a lost one.
CREATE TABLE history_commands (
    event_ms bigint NOT NULL,
    action id_text NOT NULL,
    is_pending bigint NOT NULL,
    -- The number of records that it has affected so far.
    record_count bigint NOT NULL,
    PRIMARY KEY (event_ms, action)
);
