-- +goose Up
CREATE TABLE recordings (
    recording_id id_text PRIMARY KEY,
    meeting_id id_text NOT NULL,
    lesson_id bigint NOT NULL,
    start_ms bigint NOT NULL,
    -- A deleted recording keeps its row, so that a late upload is deleted too.
    state text NOT NULL DEFAULT 'pending',
    -- It is zero until the recording is finished.
    recorded_ms bigint NOT NULL DEFAULT 0,
    duration_ms bigint NOT NULL DEFAULT 0,
    byte_count bigint NOT NULL DEFAULT 0,
    gap_count bigint NOT NULL DEFAULT 0,
    index_name text NOT NULL DEFAULT '',
    is_published bigint NOT NULL DEFAULT 1,
    metadata_json text NOT NULL DEFAULT '{}'
);
CREATE INDEX recordings_by_meeting ON recordings (meeting_id, start_ms, recording_id) WHERE state <> 'deleted';
CREATE INDEX recordings_by_expiry ON recordings (recorded_ms) WHERE state <> 'deleted';

-- A row stands for objects that the recording's index may lack. Once all rows of a
-- recording have expired, it is indexed again, or its objects are deleted.
CREATE TABLE recording_uploads (
    recording_id id_text NOT NULL,
    session bigint NOT NULL,
    -- The recorder process that renews the row.
    process_id id_text NOT NULL,
    is_capturing bigint NOT NULL,
    -- On the database's clock.
    expiry_ms bigint NOT NULL,
    PRIMARY KEY (recording_id, session)
);

-- A row says that the recording has media of the participant.
CREATE TABLE recording_participants (
    recording_id id_text NOT NULL,
    participant_id id_text NOT NULL,
    PRIMARY KEY (recording_id, participant_id)
);
CREATE INDEX recording_participants_by_participant ON recording_participants (participant_id);
