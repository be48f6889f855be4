-- +goose Up
-- A row has the part of a session that one gateway has owned.
CREATE TABLE quality_summaries (
    lesson_id bigint NOT NULL,
    member_index bigint NOT NULL,
    -- When the gateway created the summary. The times in summary_json are relative to it.
    created_ms bigint NOT NULL,
    meeting_id id_text NOT NULL,
    participant_id id_text NOT NULL,
    summary_json text NOT NULL,
    PRIMARY KEY (lesson_id, meeting_id, member_index, created_ms)
);
CREATE INDEX quality_summaries_by_participant ON quality_summaries (participant_id);
