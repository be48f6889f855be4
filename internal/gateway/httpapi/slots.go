package httpapi

import (
	"fmt"
	"net/http"
	"sync"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
)

// callerSlotsPerFreeSlot lets a caller take four fifths of the slots that the others leave.
const callerSlotsPerFreeSlot = 4

var errNoSlot = &signaling.Error{
	Code:    signaling.CodeOverloaded,
	Message: fmt.Sprintf("the gateway serves at most %d API requests at once, and keeps a part of them for other callers", maxConcurrentRequestCount),
}

// callerKey is equal for all tokens of one caller. Schools may share an ID, but not a prefix.
type callerKey struct{ id, meetingIDPrefix string }

// RequestSlots counts the requests in progress. It is safe for concurrent use.
type RequestSlots struct {
	mutex        sync.Mutex
	totalCount   int
	callerCounts map[callerKey]int
}

// NewRequestSlots returns slots that are all free.
func NewRequestSlots() *RequestSlots { return &RequestSlots{callerCounts: map[callerKey]int{}} }

// AcquireSlot returns the function that releases the slot.
func (s *RequestSlots) AcquireSlot(caller *auth.Caller) (func(), error) {
	key := callerKey{caller.ID, caller.MeetingIDPrefix}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.callerCounts[key] >= callerSlotsPerFreeSlot*(maxConcurrentRequestCount-s.totalCount) {
		return nil, errNoSlot
	}
	s.totalCount++
	s.callerCounts[key]++
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.totalCount--
		if s.callerCounts[key]--; s.callerCounts[key] == 0 {
			delete(s.callerCounts, key)
		}
	}, nil
}

// HoldSlots returns a handler that lets serve call AssignSlot. The slots are held until serve has written
// the response, because the response stays in memory for as long as its caller reads it.
func HoldSlots(serve http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, holder := admin.BeginRequest(request.Context())
		defer holder.ReleaseSlots()
		serve(writer, request.WithContext(ctx))
	}
}

// AssignSlot is AcquireSlot for a request of HoldSlots.
func (s *RequestSlots) AssignSlot(request *http.Request, caller *auth.Caller) error {
	releaseSlot, err := s.AcquireSlot(caller)
	if err == nil {
		admin.FindRequest(request.Context()).SetCaller(caller, releaseSlot)
	}
	return err
}
