package lti

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/platform"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	// courseIDPrefix has a colon, so no meeting of the BigBlueButton API has a course's ID.
	courseIDPrefix       = "lti:"
	maxCachedCourseCount = 100_000
	// claimActionPrefix and a deployment ID are the audit action of a short meeting ID's new owner.
	claimActionPrefix = "claim_course:"
)

// courseStore gives each course its meeting. A context ID is unique only within its deployment, so the first deployment
// that launches one owns the short meeting ID while it is registered. It is safe for concurrent use.
type courseStore struct {
	client     *store.Client
	audit      *admin.Client
	meetingIDs *lru.Cache[courseCacheKey, string]
}

// course is a context of one deployment, with its two possible meeting IDs.
type course struct{ deploymentID, shortID, longID string }

// courseCacheKey compares registration by identity. An owner changes only after a write of the school or a restore, and each replaces that object.
type courseCacheKey struct {
	longID       string
	registration *clusterpb.SchoolRecord
}

func newCourseStore(client *store.Client, audit *admin.Client) *courseStore {
	meetingIDs, _ := lru.New[courseCacheKey, string](maxCachedCourseCount) // It fails only for a size below 1.
	return &courseStore{client, audit, meetingIDs}
}

// formatLongID returns a meeting ID that only this deployment's course has.
func formatLongID(prefix, deploymentID, contextID string) string {
	id := prefix + platform.EscapeID(deploymentID) + ":" + platform.EscapeID(contextID)
	if len(id) > auth.MaxIDBytes {
		return fmt.Sprintf("%s:sha256:%x", prefix, sha256.Sum256([]byte(id)))
	}
	return id
}

func (s *courseStore) resolveMeetingID(ctx context.Context, school *admin.School, deploymentID, contextID string) (string, error) {
	prefix := school.GetIDPrefix() + courseIDPrefix
	launched := course{deploymentID, platform.MapID(prefix, contextID), formatLongID(prefix, deploymentID, contextID)}
	cacheKey := courseCacheKey{launched.longID, school.SchoolRecord}
	if meetingID, isCached := s.meetingIDs.Get(cacheKey); isCached {
		return meetingID, nil
	}
	meetingID, err := s.claimMeetingID(ctx, school, launched)
	if err != nil {
		return "", fmt.Errorf("find the course's meeting: %w", err)
	}
	s.meetingIDs.Add(cacheKey, meetingID)
	return meetingID, nil
}

// claimMeetingID returns the ID that the deployment of launched owns. If it owns neither, it stores one.
func (s *courseStore) claimMeetingID(ctx context.Context, school *admin.School, launched course) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, admin.CallTimeout)
	defer cancel()
	shortKey, longKey := store.CoursePrefix+launched.shortID, store.CoursePrefix+launched.longID
	for {
		long, longErr := s.client.ReadEntry(ctx, longKey)
		short, err := s.client.ReadEntry(ctx, shortKey)
		ownerID := string(short.Value)
		switch err = cmp.Or(longErr, err); {
		case err != nil:
			return "", err
		case long.Version != 0:
			return launched.longID, nil
		case ownerID == launched.deploymentID:
			return launched.shortID, s.auditClaim(ctx, school, launched)
		case ownerID == "" && len(school.Lti.DeploymentIds) > 1:
			if ownerID, err = s.findAuditedOwner(ctx, launched.shortID); err != nil {
				return "", err
			}
		}
		writes := []clientv3.Op{clientv3.OpPut(shortKey, launched.deploymentID), clientv3.OpPut(store.UnauditedCoursePrefix+launched.shortID, "")}
		if ownerID != launched.deploymentID && slices.Contains(school.Lti.DeploymentIds, ownerID) {
			writes = []clientv3.Op{clientv3.OpPut(longKey, launched.deploymentID)}
		}
		if err := s.writeIfUnchanged(ctx, shortKey, short.Version, writes...); err != nil {
			return "", err
		}
	}
}

// auditClaim records that the deployment of launched owns its short ID, unless an earlier launch has done so.
func (s *courseStore) auditClaim(ctx context.Context, school *admin.School, launched course) error {
	marker, err := s.client.ReadEntry(ctx, store.UnauditedCoursePrefix+launched.shortID)
	if err != nil || marker.Version == 0 {
		return err
	}
	change := admin.Change{MeetingID: launched.shortID, Action: claimActionPrefix + launched.deploymentID}
	if err := s.audit.RecordChanges(ctx, school.NewCaller(school.GetNewestSecret()), change); err != nil {
		return err
	}
	return s.writeIfUnchanged(ctx, marker.Key, marker.Version, clientv3.OpDelete(marker.Key))
}

// writeIfUnchanged commits writes if key still has version.
func (s *courseStore) writeIfUnchanged(ctx context.Context, key string, version uint64, writes ...clientv3.Op) error {
	return s.client.Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
		_, err := member.Txn(ctx).If(store.GuardVersion(key, version)...).Then(writes...).Commit()
		return err
	})
}

// findAuditedOwner returns the last deployment that has claimed meetingID, or "". Only a restored store can lack that claim.
func (s *courseStore) findAuditedOwner(ctx context.Context, meetingID string) (deploymentID string, _ error) {
	if generation, err := s.client.ReadGeneration(ctx); err != nil || generation == store.FirstGeneration {
		return "", err
	}
	page, err := s.audit.ReadAudit(ctx, meetingID, admin.PageRequest{})
	if admin.HasErrorCode(err, admin.CodeNotFound) {
		return "", nil
	}
	for _, record := range page.Items {
		if claimant, isClaim := strings.CutPrefix(record.Action, claimActionPrefix); isClaim {
			deploymentID = claimant
		}
	}
	return deploymentID, err
}
