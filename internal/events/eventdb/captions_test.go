package eventdb

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/events/eventstest"
	"github.com/galewood-learning/galemeet/internal/roster"
)

func TestCaptionsAreInNoLogAndEndWithErasureOrRetention(t *testing.T) {
	runWithTables(t, func(t *testing.T, f *fixture) {
		const lessonID = 7
		listTexts := func() (texts []string) {
			captions, err := f.ListCaptions(t.Context(), "math", lessonID)
			require.NoError(t, err)
			for _, caption := range captions {
				texts = append(texts, caption.Text)
			}
			return texts
		}
		newCaption := func(speakerID string) roster.Event {
			return roster.Event{Kind: roster.EventCaption, LessonID: lessonID, ParticipantID: speakerID, ActorID: "typist", Detail: fmt.Sprintf(`{"text": "%s\u0000"}`, speakerID)}
		}
		f.insertCommit(startTime, "math", eventstest.NewSession(lessonID, "teacher", startTime, time.Hour)...)
		backlog, commit := f.listBacklog(), f.newCommit("math", newCaption("teacher"), newCaption("typist"))
		for range 2 {
			require.NoError(t, f.InsertEvents(t.Context(), &f.cursor, commit))
		}
		require.Equal(t, []string{"teacher\x00", "typist\x00"}, listTexts())
		require.Equal(t, backlog, f.listBacklog())
		require.Empty(t, f.listAudit("math"))

		err := f.EraseParticipant(t.Context(), "typist")
		require.NoError(t, err)
		require.Equal(t, []string{"teacher\x00"}, listTexts())
		_, err = f.DeleteBefore(t.Context(), startTime.Add(day))
		require.NoError(t, err)
		require.Empty(t, listTexts())
	})
}
