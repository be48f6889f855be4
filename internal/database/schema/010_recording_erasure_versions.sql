-- +goose Up
-- This is erasure_versions for the rows of recording_erasures.
CREATE TABLE recording_erasure_versions (
    participant_id id_text NOT NULL,
    erased_ms bigint NOT NULL,
    versions_json text NOT NULL,
    PRIMARY KEY (participant_id, erased_ms)
);
