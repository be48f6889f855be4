package meeting

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/galewood-learning/galemeet/internal/auth"
)

// A participant may send as many bytes on all its connections as package socket permits one.
const inputBytesPerSecond, inputBurstBytes = 200 * 4096, 600 * 4096

type participantKey struct{ meetingID, participantID string }

// InputLimiter bounds the time that a gateway spends on parsing one participant's large messages, in all lessons of a meeting.
// The zero value is ready for use. It is safe for concurrent use.
type InputLimiter struct {
	mutex   sync.Mutex
	buckets map[participantKey]*rate.Limiter
	// pruningTime is the earliest time for the next removal of full buckets, which equal new ones.
	pruningTime time.Time
}

func (l *InputLimiter) allowPayload(now time.Time, claims *auth.Claims, byteCount int) bool {
	if byteCount < minPacedMessageBytes {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.buckets == nil || !now.Before(l.pruningTime) {
		retained := map[participantKey]*rate.Limiter{}
		for key, bucket := range l.buckets {
			if bucket.TokensAt(now) < inputBurstBytes {
				retained[key] = bucket
			}
		}
		l.buckets, l.pruningTime = retained, now.Add(inputBurstBytes/inputBytesPerSecond*time.Second)
	}
	key := participantKey{claims.MeetingID, claims.ParticipantID}
	if l.buckets[key] == nil {
		l.buckets[key] = rate.NewLimiter(inputBytesPerSecond, inputBurstBytes)
	}
	return l.buckets[key].AllowN(now, byteCount)
}
