package main

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

type erasureResult struct {
	RecordCount           int64               `json:"erased_record_count"`
	DeletedRecordingCount int                 `json:"deleted_recording_count"`
	KeptRecordings        []eventdb.Recording `json:"kept_recordings"`
	// UnfinishedRecordings has the recordings of the participant's lessons that are neither finished nor in KeptRecordings.
	UnfinishedRecordings []eventdb.Recording `json:"unfinished_recordings"`

	deletesRecordings bool
}

func newEraseCommand(flags *adminFlags) *cobra.Command {
	command := &cobra.Command{Use: "erase PARTICIPANT", Short: "Delete a participant's sessions and webhook events, and anonymize the audit records", Args: cobra.ExactArgs(1)}
	command.Long = command.Short + ".\nNobody can be cut out of a recording. Those with the participant's voice, camera or screen are listed and kept, unless --delete-recordings is given."
	deletesRecordings := command.Flags().Bool("delete-recordings", false, "also delete each whole recording that has the participant's voice, camera or screen")
	return completeAdminCommand(flags, command, func(ctx context.Context, client *admin.Client, arguments []string) (result erasureResult, err error) {
		var restoreReserve func()
		// This needs the sessions that the erasure deletes. It also refuses an empty ID, which would select all recordings.
		result.UnfinishedRecordings, restoreReserve, err = client.PrepareErasure(ctx, arguments[0])
		defer restoreReserve()
		if err == nil {
			result.RecordCount, err = client.EraseParticipant(ctx, operatorCaller, arguments[0])
		} else if !*deletesRecordings {
			// The deletion of a recording needs the insertion of the backlog.
			result.UnfinishedRecordings, result.RecordCount, err = client.EraseWithoutBacklog(ctx, operatorCaller, arguments[0], err)
		}
		if err != nil {
			return result, err
		}
		result.KeptRecordings, err = collectSelection(ctx, admin.AttendanceQuery{ParticipantID: arguments[0]}, client.ListRecordings)
		result.UnfinishedRecordings = slices.DeleteFunc(result.UnfinishedRecordings, func(unfinished eventdb.Recording) bool {
			return slices.ContainsFunc(result.KeptRecordings, func(kept eventdb.Recording) bool { return kept.ID == unfinished.ID })
		})
		for ; err == nil && *deletesRecordings && len(result.KeptRecordings) > 0; result.KeptRecordings = result.KeptRecordings[1:] {
			if target := &result.KeptRecordings[0]; target.IsFinished() {
				err = client.DeleteRecording(ctx, operatorCaller, target)
				result.DeletedRecordingCount++
			} else {
				result.UnfinishedRecordings = append(result.UnfinishedRecordings, *target)
			}
		}
		if result.deletesRecordings = *deletesRecordings; err == nil && *deletesRecordings {
			err = client.EraseRecordings(ctx, arguments[0])
		}
		return result, err
	}, writeErasureResult)
}

func writeErasureResult(output io.Writer, result erasureResult) (err error) {
	fmt.Fprintf(output, "Erased %d records\n", result.RecordCount)
	switch {
	case len(result.KeptRecordings) > 0:
		fmt.Fprintln(output, "These recordings have the participant's voice, camera or screen, and were kept. Repeat with --delete-recordings to delete them:")
		err = writeRecordings(output, result.KeptRecordings)
	case result.DeletedRecordingCount > 0:
		_, err = fmt.Fprintf(output, "Deleted %d recordings\n", result.DeletedRecordingCount)
	case len(result.UnfinishedRecordings) == 0:
		_, err = fmt.Fprintln(output, "No recording has the participant's voice, camera or screen")
	}
	if err != nil || len(result.UnfinishedRecordings) == 0 {
		return err
	}
	consequence := "Repeat with --delete-recordings to delete each that has"
	if result.deletesRecordings {
		consequence = "Each that has is deleted when it is finished"
	}
	fmt.Fprintf(output, "These recordings are unfinished, and may have the participant's voice, camera or screen. %s:\n", consequence)
	return writeRecordings(output, result.UnfinishedRecordings)
}
