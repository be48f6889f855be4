package gateway

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/ordered"
	"github.com/galewood-learning/galemeet/internal/roster"
)

var (
	modelSeedCount = flag.Int("model.seeds", 100, "number of seeds of TestLessonsMatchModelUnderFaults")
	modelFirstSeed = flag.Int("model.first", 0, "first seed of TestLessonsMatchModelUnderFaults")
)

// A step has operations in its first 10 s. With this duration, no timeout or boundary of the rules falls
// on an operation or a comparison, so the model is exact without knowing the product's latencies.
const (
	modelStepDuration   = 90 * time.Second
	modelScheduleOffset = 80*time.Second + 337*time.Millisecond
	modelRunDuration    = 80 * time.Minute
)

// TestLessonsMatchModelUnderFaults compares what each client sees, and the attendance events, with lessonModel.
func TestLessonsMatchModelUnderFaults(t *testing.T) {
	// These have failed before: journal/bugs/deleted-lesson-misroutes-joins.md.
	seeds := []int{9303473, 9304198, 10400242, 10402034, 10402794, 10404031, 12774166}
	for offset := range *modelSeedCount {
		seeds = append(seeds, *modelFirstSeed+offset)
	}
	for _, seed := range seeds {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			runWithModel(t, uint64(seed), (*modelRun).runSteps)
		})
	}
}

func (r *modelRun) runSteps() {
	for startTime := time.Now(); time.Since(startTime) < modelRunDuration; {
		r.runStep()
	}
}

func TestTakeoverDoesNotProlongLobbyOfDeletedLesson(t *testing.T) {
	runWithModel(t, 11500165, (*modelRun).runSteps)
}

func TestModelAgreesOnRemovalOfRedirectedJoin(t *testing.T) {
	// The join of the first seed returns after a removal, and that of the second after an end.
	for _, seed := range []uint64{11504284, 12719127} {
		runWithModel(t, seed, (*modelRun).runSteps)
	}
}

// modelRun applies each operation to both the model and the product.
type modelRun struct {
	t        *testing.T
	random   *rand.Rand
	model    *lessonModel
	cluster  *virtualCluster
	sessions []*pairedSession
	// lessonIDs has the IDs that the portal got for its schedules.
	lessonIDs map[*modelLesson]int64
	stepTime  time.Time
	hasFault  bool
	// schedulePercent is the share of the portal's operations.
	schedulePercent int
	// plannedOperations precede further random ones.
	plannedOperations []func()
}

type pairedSession struct {
	*modelSession
	client *virtualClient
	// lobbyVersion is that of modelLesson.listedIDs, if this session has read that list.
	lobbyVersion uint64
}

func runWithModel(t *testing.T, seed uint64, test func(*modelRun)) {
	keyPath := filepath.Join(t.TempDir(), "token.keys")
	require.NoError(t, os.WriteFile(keyPath, []byte("key "+strings.Repeat("ab", 32)), 0o600))
	synctest.Test(t, func(t *testing.T) {
		keyring, err := auth.LoadKeyring(keyPath)
		require.NoError(t, err)
		r := &modelRun{
			t: t, random: rand.New(rand.NewPCG(seed, 0)), model: newLessonModel(time.Now()), cluster: startVirtualCluster(keyring, seed),
			lessonIDs: map[*modelLesson]int64{}, schedulePercent: []int{3, 10, 25}[seed%3],
		}
		defer r.cluster.stopCluster()
		test(r)
	})
}

func (r *modelRun) logOperation(arguments ...any) {
	r.t.Log(append([]any{time.Now().Format(time.TimeOnly)}, arguments...)...)
}

func (r *modelRun) drawPercent(percent int) bool { return r.random.IntN(100) < percent }

func (r *modelRun) runStep() {
	r.stepTime, r.hasFault = time.Now(), false
	switch draw := r.random.IntN(100); {
	case draw < 6:
		r.expireRandomSession()
	case draw < 50:
		for range 3 {
			r.runRandomOperation()
			r.advanceAndCompare(4 * time.Second)
		}
	default:
		r.injectRandomFaults()
		time.Sleep(virtualStoreLatency)
		r.runRandomOperation()
	}
	r.advanceAndCompare(time.Until(r.stepTime.Add(modelStepDuration / 2)))
	r.advanceAndCompare(modelStepDuration / 2)
	if r.drawPercent(8) {
		r.advanceAndCompare(time.Duration(4+r.random.IntN(4)) * modelStepDuration)
	}
}

func (r *modelRun) injectRandomFaults() {
	for name, injectFault := range ordered.Entries(virtualFaults) {
		if r.drawPercent(30) {
			r.logOperation("fault:", name)
			r.hasFault = true
			r.cluster.updateAfter(time.Duration(r.random.Int64N(int64(5*virtualStoreLatency))), func() { injectFault(r.cluster) })
		}
	}
}

// sessionView is what a client knows. Only a member has the fields after Status, and only a teacher the last two.
type sessionView struct {
	Status, Lesson string
	// EarlierOpenLesson is the open lesson, if that starts before the own one and the link names no lesson.
	EarlierOpenLesson   string
	Settings            modelSettings
	Microphones         map[string]bool
	Chat                []string
	LobbyIDs, BannedIDs []string
}

func (s *pairedSession) getExpectedView(open *modelLesson) sessionView {
	if s.status != "joined" {
		return sessionView{Status: strings.Replace(s.status, "replaced", string(signaling.CodeSessionReplaced), 1)}
	}
	l := s.lesson
	view := sessionView{Status: s.status, Lesson: l.label, Settings: l.modelSettings, Microphones: map[string]bool{}, Chat: l.chat}
	if !s.hasLessonClaim && l.schedule != nil && open.schedule != nil && open.schedule.start.Before(l.schedule.start) {
		view.EarlierOpenLesson = open.label
	}
	for participantID, member := range l.members {
		view.Microphones[participantID] = member.hasMicrophone
	}
	if s.isTeacher {
		view.LobbyIDs, view.BannedIDs = slices.Sorted(maps.Keys(l.lobby)), slices.Sorted(maps.Keys(l.bannedIDs))
	}
	return view
}

func (r *modelRun) getActualView(s *pairedSession) sessionView {
	client, settings := s.client, s.client.replica.Settings
	if client.status != "joined" {
		return sessionView{Status: client.status}
	}
	view := sessionView{
		client.status, r.findLessonLabel(client.lessonID), "", modelSettings{settings.Lobby, settings.Locked, settings.MuteAll, settings.ChatDisabled},
		map[string]bool{}, client.chat, listSortedIDs(client.lobby.Participants), listSortedIDs(client.bans.Participants),
	}
	if client.timetable.PreviousIsOpen {
		view.EarlierOpenLesson = r.findLessonLabel(client.timetable.Previous.ID)
	}
	for participantID, member := range client.replica.Members {
		view.Microphones[participantID] = member.Microphone
	}
	return view
}

func listSortedIDs(participants []signaling.LobbyParticipant) (participantIDs []string) {
	for _, participant := range participants {
		participantIDs = append(participantIDs, participant.ID)
	}
	slices.Sort(participantIDs)
	return participantIDs
}

// findLessonLabel returns the label of the schedule with lessonID, else of the unscheduled lesson that began at that time.
func (r *modelRun) findLessonLabel(lessonID int64) (label string) {
	for _, beginning := range r.model.beginnings {
		// The model notices a timeout up to a second late.
		if latency := time.UnixMilli(lessonID).Sub(beginning.time); latency > -time.Second && latency < 10*time.Second {
			label = beginning.label
		}
	}
	for l, scheduledID := range r.lessonIDs {
		if scheduledID == lessonID && l.beginTime.IsZero() {
			return l.label
		}
	}
	return cmp.Or(label, fmt.Sprint("unknown lesson ", lessonID))
}

func (r *modelRun) advanceAndCompare(duration time.Duration) {
	// This orders the test's accesses before those of other goroutines, for the race detector.
	r.cluster.update(func() {})
	time.Sleep(duration)
	synctest.Wait()
	r.model.advanceTo(time.Now())
	for _, s := range r.sessions {
		require.Equal(r.t, s.getExpectedView(r.model.findOpenLesson()), r.getActualView(s), "%s in %s at %v", s.participantID, s.lesson.label, time.Now())
	}
	r.sessions = slices.DeleteFunc(r.sessions, func(s *pairedSession) bool { return !s.isActive() })
	r.compareAttendance()
}

func (r *modelRun) compareAttendance() {
	type rowKey struct{ lessonLabel, participantID string }
	expected, actual := map[rowKey][]string{}, map[rowKey][]string{}
	for _, s := range r.model.attendance {
		key := rowKey{s.lessonLabel, s.participantID}
		if expected[key] = append(expected[key], "joined"); s.status != "joined" {
			expected[key] = append(expected[key], s.status)
		}
	}
	for _, event := range r.cluster.events {
		if event.Kind != roster.EventModerated {
			key := rowKey{r.findLessonLabel(event.LessonID), event.ParticipantID}
			actual[key] = append(actual[key], cmp.Or(event.Detail, "joined"))
		}
	}
	require.Equal(r.t, expected, actual, "attendance at %v", time.Now())
}
