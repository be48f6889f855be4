-- +goose Up
CREATE TABLE captions (
    lesson_id bigint NOT NULL,
    roster_version bigint NOT NULL,
    event_index bigint NOT NULL,
    meeting_id id_text NOT NULL,
    -- The speaker, and the member or API caller who sent the caption.
    participant_id id_text NOT NULL,
    actor_id id_text NOT NULL,
    caption_json text NOT NULL,
    PRIMARY KEY (lesson_id, meeting_id, roster_version, event_index)
);
CREATE INDEX captions_by_participant ON captions (participant_id);
CREATE INDEX captions_by_actor ON captions (actor_id);
