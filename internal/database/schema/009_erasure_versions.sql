-- +goose Up
-- The last version of each group's outbox before an erasure, as a JSON array by shard number. Earlier releases' erasures have no row.
CREATE TABLE erasure_versions (
    participant_id id_text NOT NULL,
    erased_ms bigint NOT NULL,
    versions_json text NOT NULL,
    PRIMARY KEY (participant_id, erased_ms)
);
