package rosterstore

import (
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/store"
)

// Below captionsPrefix, a roster has one record per recent commit with captions.
const captionsPrefix = "t/"

// formatCaptionsSuffix keeps the keys in the order of their commits.
func formatCaptionsSuffix(version uint64) string {
	return fmt.Sprintf("%s%016x", captionsPrefix, version)
}

func (b *putBatch) addCaptions(prefix string, commit *roster.Commit) {
	if commit.FirstCaptionVersion != 0 {
		b.operations = append(b.operations, clientv3.OpDelete(prefix+captionsPrefix, clientv3.WithRange(prefix+formatCaptionsSuffix(commit.FirstCaptionVersion))))
	}
	if len(commit.Captions) > 0 {
		b.addRecord(prefix+formatCaptionsSuffix(commit.ExpectedVersion), convertCaptions(commit.Captions))
	}
}

func convertCaptions(captions []roster.Caption) *clusterpb.CaptionsRecord {
	record := &clusterpb.CaptionsRecord{}
	for _, caption := range captions {
		record.Captions = append(record.Captions, &clusterpb.CaptionsRecord_Caption{
			Id: caption.ID, SpeakerId: caption.SpeakerID, Name: caption.Name, Text: caption.Text, Automatic: caption.Automatic, Room: uint32(caption.Room),
			StartUnixMs: caption.StartUnixMs, DurationMs: caption.DurationMs, Version: caption.Version, UnixMs: caption.UnixMs, Recorded: caption.IsRecorded,
			ClockLoadedVersion: caption.ClockLag.LoadedVersion, ClockLagMs: caption.ClockLag.LagMs, SeenVersion: caption.SeenVersion,
		})
	}
	return record
}

func appendDecodedCaptions(captions []roster.Caption, value []byte) ([]roster.Caption, error) {
	batch := &clusterpb.CaptionsRecord{}
	err := store.DecodeRecord(value, batch)
	for _, record := range batch.Captions {
		lag := roster.ClockLag{LoadedVersion: record.ClockLoadedVersion, LagMs: record.ClockLagMs}
		captions = append(captions, roster.Caption{Version: record.Version, UnixMs: record.UnixMs, IsRecorded: record.Recorded, ClockLag: lag, SeenVersion: record.SeenVersion, CaptionMessage: signaling.CaptionMessage{
			ID: record.Id, SpeakerID: record.SpeakerId, Name: record.Name, Text: record.Text, Automatic: record.Automatic, Room: uint8(record.Room),
			StartUnixMs: record.StartUnixMs, DurationMs: record.DurationMs,
		}})
	}
	return captions, err
}
