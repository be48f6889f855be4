// Package platform has what the adapters for learning platforms share: the registered schools, their IDs and the launch.
package platform

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/store"
)

// PatternPrefix starts the http.ServeMux pattern of every adapter.
const PatternPrefix = "/schools/{school}/"

var errSchoolsUnknown = &signaling.Error{Code: signaling.CodeUnavailable, Message: "the gateway has not read the schools from the store yet"}

// Schools is a gateway's copy of the registrations. It is safe for concurrent use.
type Schools struct {
	// recordsByKey is nil until the store has been read.
	recordsByKey atomic.Pointer[map[string]*clusterpb.SchoolRecord]
}

// Follow keeps the copy current until ctx ends. An undecodable record affects only its school.
func (s *Schools) Follow(ctx context.Context, client *store.Client, logger *slog.Logger) error {
	return client.FollowWithRereads(ctx, store.SchoolPrefix, func(update store.Update) (result error) {
		records := map[string]*clusterpb.SchoolRecord{}
		if !update.IsSnapshot {
			records = maps.Clone(*s.recordsByKey.Load())
		}
		for _, entry := range update.Entries {
			records[entry.Key] = &clusterpb.SchoolRecord{}
			if err := store.DecodeRecord(entry.Value, records[entry.Key]); err != nil {
				delete(records, entry.Key)
				logger.Error("school record is undecodable", "key", entry.Key, "error", err)
				result = store.ErrUndecodable
			}
		}
		s.recordsByKey.Store(&records)
		return result
	})
}

// CheckUnregistered is admin.Revocations.CheckSchoolUnregistered.
func (s *Schools) CheckUnregistered(name string) *signaling.Error {
	switch records := s.recordsByKey.Load(); {
	case records == nil:
		return errSchoolsUnknown
	case (*records)[store.SchoolPrefix+name] != nil:
		return &signaling.Error{Code: signaling.CodeInvalidToken, Message: fmt.Sprintf("the token was issued for another school, before %q was registered; issue a new one", name)}
	}
	return nil
}

// Services is what the adapters use of their gateway.
type Services struct {
	admin.TokenIssuer
	Schools *Schools
	// CheckRevocation is admin.Revocations.CheckToken.
	CheckRevocation func(*auth.Caller) error
}

// FindSchool returns the school in the path of request. It has a valid secret.
func (s *Services) FindSchool(request *http.Request) (*admin.School, error) {
	name, records := request.PathValue("school"), s.Schools.recordsByKey.Load()
	if records == nil {
		return nil, errSchoolsUnknown
	}
	record := (*records)[store.SchoolPrefix+name]
	if record == nil {
		return nil, admin.NewUnknownSchoolError(name)
	}
	school, err := admin.ResolveSchool(record, s.CheckRevocation)
	if err == nil && len(school.ValidSecrets) == 0 {
		return nil, NewForbiddenError("every secret of school %q was revoked; the operator issues a new one with galemeet school rotate", name)
	}
	return school, err
}

// FormatURL returns the URL at which school reaches pattern, which starts with PatternPrefix.
func FormatURL(school *admin.School, pattern string) string {
	return school.GatewayUrl + strings.Replace(pattern, "{school}", school.Name, 1)
}

// NewForbiddenError returns the error for a request whose authentication or authorization has failed.
func NewForbiddenError(format string, arguments ...any) error {
	return &signaling.Error{Code: signaling.CodeForbidden, Message: fmt.Sprintf(format, arguments...)}
}
