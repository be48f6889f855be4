package meeting

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/knownbug"
)

// waitingStudent is a connection whose client applies signaling.ServerMessage.RetryJoinAfterMs.
type waitingStudent struct {
	Connection
	join       PacedJoin
	now        *time.Duration
	retryTime  time.Duration
	isAdmitted bool
}

func (s *waitingStudent) Send(payload []byte) {
	var message signaling.ServerMessage
	if json.Unmarshal(payload, &message) == nil && message.RetryJoinAfterMs != 0 {
		s.retryTime = min(s.retryTime, *s.now+time.Duration(message.RetryJoinAfterMs)*time.Millisecond)
	}
}

// runRetries returns the times of the retries of waitingCount students at a gateway with one processor, which refuses
// them from time 0 until endTime. Each student's last retry is at or after endTime. The leader's interval is its longest.
func runRetries(waitingCount int, endTime time.Duration) []time.Duration {
	return runRetriesUntilAdmitted(waitingCount, func(now time.Duration) bool { return now >= endTime })
}

// runRetriesUntilAdmitted is runRetries for a gateway that admits a retry if isAdmitted.
func runRetriesUntilAdmitted(waitingCount int, isAdmitted func(retryTime time.Duration) bool) (allTimes []time.Duration) {
	pacer, source, students := NewRetryPacer(1), rand.NewPCG(1, 2), make([]waitingStudent, waitingCount)
	var now time.Duration
	for ; waitingCount > 0; now += 100 * time.Millisecond {
		for index := range students {
			student := &students[index]
			if student.isAdmitted || student.retryTime > now {
				continue
			}
			if student.now = &now; now > 0 {
				allTimes = append(allTimes, student.retryTime)
			}
			if student.isAdmitted = isAdmitted(student.retryTime); student.isAdmitted {
				student.join.RecordAdmission()
				waitingCount--
				continue
			}
			refusal := &signaling.Error{Code: signaling.CodeOverloaded, RetryAfterMs: 4700 + rand.New(source).Uint32N(9400)}
			refusal = student.join.PaceRefusal(pacer, student, source, signaling.RoleStudent, &signaling.Join{}, refusal)
			student.retryTime = now + time.Duration(refusal.RetryAfterMs)*time.Millisecond
		}
	}
	return allTimes
}

// measureRetryRate returns the retries per second of runRetries from startTime until twice that time.
func measureRetryRate(waitingCount int, startTime time.Duration) float64 {
	times := slices.DeleteFunc(runRetries(waitingCount, 2*startTime), func(at time.Duration) bool { return at < startTime || at >= 2*startTime })
	return float64(len(times)) / startTime.Seconds()
}

func TestRetriesOfRefusedJoinsHaveBoundedRate(t *testing.T) {
	// The retries of 7,000 students have saturated two control cores.
	rate := measureRetryRate(7000, 10*time.Minute)
	require.Less(t, measureRetryRate(14_000, 10*time.Minute), 1.1*rate, "retries per second grow with the waiting students")
	require.InEpsilon(t, retriesPerProcessorSecond, rate, 0.05)
	require.InEpsilon(t, 300/9.4, measureRetryRate(300, 10*time.Minute), 0.05, "few students keep the leader's interval")
}

func TestRetriesHaveBoundedRateEarlyInOverload(t *testing.T) {
	knownbug.ExpectFailure(t, "refused-joins-saturate-control-plane", "retries per second", func(t *testing.T) {
		require.Less(t, measureRetryRate(14_000, time.Minute), 1.1*measureRetryRate(7000, time.Minute), "retries per second grow with the waiting students")
	})
}

func TestPacingDelaysNoEntryWithinOverflowZonesMinute(t *testing.T) {
	const maxLeaderInterval = 14100 * time.Millisecond
	for _, bootTime := range []time.Duration{time.Second, 45 * time.Second, time.Minute} {
		require.LessOrEqual(t, slices.Max(runRetries(7000, bootTime)), bootTime+maxLeaderInterval, "the last entry into a zone that boots for %v", bootTime)
	}
}

func TestCapacityThatReturnsLateReachesStudentsWithinMinute(t *testing.T) {
	for _, waitingCount := range []int{7000, 14_000} {
		for _, returnTime := range []time.Duration{65 * time.Second, 80 * time.Second, 2 * time.Minute, 5 * time.Minute} {
			delay := slices.Max(runRetries(waitingCount, returnTime)) - returnTime
			t.Log(waitingCount, returnTime, delay)
			require.LessOrEqual(t, delay, time.Minute, "the last entry of %d students into capacity that returns after %v", waitingCount, returnTime)
		}
	}
}

func TestEarlyRetriesAreBoundedByAdmissions(t *testing.T) {
	const admissionsPerSecond, startTime = 5, 5 * time.Minute
	admittedCount, retryCount := 0, 0
	runRetriesUntilAdmitted(7000, func(now time.Duration) bool {
		if now >= startTime && now < 2*startTime {
			retryCount++
		}
		isAdmitted := now >= 2*startTime || float64(admittedCount) < now.Seconds()*admissionsPerSecond
		if isAdmitted {
			admittedCount++
		}
		return isAdmitted
	})
	require.Less(t, float64(retryCount)/startTime.Seconds(), 1.05*(retriesPerProcessorSecond+earlyRetriesPerAdmission*admissionsPerSecond))
}

func TestOwnerPacesOnlyWaitingStudentsAndKeepsTheirConnections(t *testing.T) {
	runFullMeeting(t, func(t *testing.T, c *fakeCluster, _ *participant) {
		const studentCount = 10
		pacer := &RetryPacer{retrySpacing: overloadRetryInterval}
		c.update(func() { c.owner.services.RetryPacer = pacer })
		students := make([]*participant, studentCount)
		for index := range students {
			students[index] = c.addRefusedParticipant(fmt.Sprint("student-", index), signaling.RoleStudent)
		}
		for waitTime := overloadRetryInterval; waitTime < overflowStartTime; waitTime += overloadRetryInterval {
			for _, student := range students {
				require.Equal(t, c.retryAfterMs, student.retryJoin().Error.RetryAfterMs, "the interval after a wait of %v", waitTime)
			}
		}
		for _, student := range students {
			student.retryJoin()
		}
		last := students[studentCount-1]
		require.Equal(t, c.retryAfterMs, c.newParticipant("teacher", signaling.RoleTeacher).sendJoin().Error.RetryAfterMs)
		interval := time.Duration(last.retryJoin().Error.RetryAfterMs) * time.Millisecond
		require.GreaterOrEqual(t, interval, studentCount*overloadRetryInterval/2)
		require.EqualValues(t, studentCount, pacer.waitingCount.Load())

		c.advance(interval)
		c.update(func() { c.forwarders[1].capacity = 2 })
		require.NotNil(t, last.retryJoin().Joined, "the connection has not outlasted its retry interval")
		c.advance(2*studentCount*overloadRetryInterval + UnjoinedTimeout)
		require.Zero(t, pacer.waitingCount.Load(), "closed and joined connections still count")
		require.Zero(t, pacer.earlyRetries.Len())
	})
}

func TestOwnerRequestsEarlyRetriesAfterAdmittingPacedStudent(t *testing.T) {
	runFullMeeting(t, func(t *testing.T, c *fakeCluster, _ *participant) {
		// Even the shortest random interval of this spacing is an extension.
		pacer := &RetryPacer{retrySpacing: 4 * overloadRetryInterval}
		c.update(func() { c.owner.services.RetryPacer = pacer })
		students := make([]*participant, earlyRetriesPerAdmission+2)
		for index := range students {
			students[index] = c.addRefusedParticipant(fmt.Sprint("student-", index), signaling.RoleStudent)
		}
		for waitTime := time.Duration(0); waitTime < overflowStartTime; waitTime += overloadRetryInterval {
			for _, student := range students {
				student.retryJoin()
			}
		}
		c.advance(overloadRetryInterval)
		c.update(func() { c.forwarders[1].capacity = 2 })
		require.NotNil(t, students[len(students)-1].retryJoin().Joined)
		for index, student := range students {
			hasEarlyRetry := slices.ContainsFunc(student.receive().messages, func(message *signaling.ServerMessage) bool { return message.RetryJoinAfterMs != 0 })
			require.Equal(t, index < earlyRetriesPerAdmission, hasEarlyRetry, "student %d", index)
		}
	})
}
