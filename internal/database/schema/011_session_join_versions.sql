-- +goose Up
-- The version of the join's commit, which orders a session and an erasure. It is 0 if it is unknown.
ALTER TABLE open_sessions ADD COLUMN join_version bigint NOT NULL DEFAULT 0;
ALTER TABLE ended_sessions ADD COLUMN join_version bigint NOT NULL DEFAULT 0;
