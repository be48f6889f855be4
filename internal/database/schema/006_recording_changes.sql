-- +goose Up
-- A row is a commit of the roster that has changed a recording's status or its recorder.
CREATE TABLE recording_changes (
    recording_id id_text NOT NULL,
    roster_version bigint NOT NULL,
    change_ms bigint NOT NULL,
    -- It is empty for the end.
    status text NOT NULL,
    PRIMARY KEY (recording_id, roster_version)
);

-- A row is a change of the publication or the metadata. Rows can arrive in any order, and apply in that of their versions.
CREATE TABLE recording_updates (
    meeting_id id_text NOT NULL,
    lesson_id bigint NOT NULL,
    store_version bigint NOT NULL,
    -- It is empty for all recordings of the lesson, including later ones.
    recording_id id_text NOT NULL,
    update_json text NOT NULL,
    PRIMARY KEY (meeting_id, lesson_id, store_version)
);

-- A recording that has started by erased_ms is deleted once it is finished with media of the participant.
CREATE TABLE recording_erasures (
    participant_id id_text NOT NULL,
    erased_ms bigint NOT NULL,
    PRIMARY KEY (participant_id, erased_ms)
);

-- A row is a value of recording.directory that has got its marker file.
CREATE TABLE recording_directories (
    path id_text PRIMARY KEY
);
