// Package platform has what the adapters for learning platforms share: the registered schools, their IDs and the launch.
package platform

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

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
	// version is that of the global group which recordsByKey has reached.
	version atomic.Uint64
	// announcedVersions maps a school's name to the uint64 version of a write that a shard has announced.
	// A notice counts only until the copy has reached its version, so a restore that has lost the school voids it.
	announcedVersions sync.Map
}

// Follow keeps the copy current until ctx ends. An undecodable record affects only its school.
func (s *Schools) Follow(ctx context.Context, client *store.Client, logger *slog.Logger) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return s.followRecords(ctx, client, logger) })
	tasks.Go(func() error { return admin.FollowSchoolNotices(ctx, client.GetShards(), s.addNotice) })
	return tasks.Wait()
}

func (s *Schools) addNotice(name string, version uint64) {
	// Each shard has its own latest notice, so they arrive in any order.
	for {
		known, isKnown := s.announcedVersions.LoadOrStore(name, version)
		if !isKnown || known.(uint64) >= version || s.announcedVersions.CompareAndSwap(name, known, version) {
			return
		}
	}
}

func (s *Schools) followRecords(ctx context.Context, client *store.Client, logger *slog.Logger) error {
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
		s.version.Store(update.Version)
		return result
	})
}

// CheckUnregistered is admin.Revocations.CheckSchoolUnregistered.
func (s *Schools) CheckUnregistered(name string) *signaling.Error {
	announcedVersion, isAnnounced := s.announcedVersions.Load(name)
	isAnnounced = isAnnounced && announcedVersion.(uint64) > s.version.Load()
	switch records := s.recordsByKey.Load(); {
	case records == nil:
		return errSchoolsUnknown
	case isAnnounced || (*records)[store.SchoolPrefix+name] != nil:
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
