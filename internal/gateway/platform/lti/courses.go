package lti

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/platform"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	// courseIDPrefix has a colon, so no meeting of the BigBlueButton API has a course's ID.
	courseIDPrefix       = "lti:"
	maxCachedCourseCount = 100_000
)

// courseStore gives each course its meeting. A context ID is unique only within its deployment, so the first deployment
// that launches one owns the short meeting ID while it is registered. It is safe for concurrent use.
type courseStore struct {
	client     *store.Client
	meetingIDs *lru.Cache[courseCacheKey, string]
}

// courseCacheKey has all that can change an owner: the registered deployments, and the secret, which a restore revokes.
type courseCacheKey struct{ longID, deploymentIDs, secretID string }

func newCourseStore(client *store.Client) *courseStore {
	meetingIDs, _ := lru.New[courseCacheKey, string](maxCachedCourseCount) // It fails only for a size below 1.
	return &courseStore{client, meetingIDs}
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
	shortID, longID := platform.MapID(prefix, contextID), formatLongID(prefix, deploymentID, contextID)
	cacheKey := courseCacheKey{longID, strings.Join(school.Lti.DeploymentIds, "\x00"), school.GetNewestSecret().Id}
	if meetingID, isCached := s.meetingIDs.Get(cacheKey); isCached {
		return meetingID, nil
	}
	ctx, cancel := context.WithTimeout(ctx, admin.CallTimeout)
	defer cancel()
	for {
		meetingID, err := s.claimMeetingID(ctx, school.Lti.DeploymentIds, deploymentID, shortID, longID)
		if err != nil {
			return "", fmt.Errorf("the store is unavailable: %w", err)
		} else if meetingID != "" {
			s.meetingIDs.Add(cacheKey, meetingID)
			return meetingID, nil
		}
	}
}

// claimMeetingID returns the ID that deploymentID owns. If it owns neither, it tries to store one, and returns "".
func (s *courseStore) claimMeetingID(ctx context.Context, registeredIDs []string, deploymentID, shortID, longID string) (meetingID string, _ error) {
	shortKey, longKey := store.CoursePrefix+shortID, store.CoursePrefix+longID
	err := s.client.Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
		response, err := member.Txn(ctx).Then(clientv3.OpGet(shortKey), clientv3.OpGet(longKey)).Commit()
		if err != nil {
			return err
		}
		var ownerID string
		var revision int64
		for _, pair := range response.Responses[0].GetResponseRange().Kvs {
			ownerID, revision = string(pair.Value), pair.ModRevision
		}
		claimedKey := shortKey
		switch {
		case response.Responses[1].GetResponseRange().Count > 0:
			meetingID = longID
			return nil
		case ownerID == deploymentID:
			meetingID = shortID
			return nil
		case slices.Contains(registeredIDs, ownerID):
			claimedKey = longKey
		}
		_, err = member.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(shortKey), "=", revision)).Then(clientv3.OpPut(claimedKey, deploymentID)).Commit()
		return err
	})
	return meetingID, err
}
