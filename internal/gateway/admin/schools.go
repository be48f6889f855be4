package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/store"
)

const (
	// maxValidSecretCount bounds the checksums that one request costs.
	maxValidSecretCount = 4
	privateKeyBits      = 2048
)

// School is a registration, with the validity of its secrets at the time of a read.
type School struct {
	*clusterpb.SchoolRecord
	// ValidSecrets has those that are not revoked, the newest last.
	ValidSecrets []*clusterpb.SchoolSecret
}

// ResolveSchool selects the secrets of record that checkRevocation, such as Revocations.CheckToken, accepts.
func ResolveSchool(record *clusterpb.SchoolRecord, checkRevocation func(*auth.Caller) error) (*School, error) {
	school := &School{SchoolRecord: record}
	for _, secret := range record.Secrets {
		if err := checkRevocation(school.NewCaller(secret)); err == nil {
			school.ValidSecrets = append(school.ValidSecrets, secret)
		} else if !HasErrorCode(err, signaling.CodeInvalidToken) {
			return nil, err
		}
	}
	return school, nil
}

// GetIDPrefix returns the start of the school's meeting IDs and participant IDs.
func (s *School) GetIDPrefix() string { return s.Name + "." }

// NewCaller returns the identity of the requests that secret authenticates.
func (s *School) NewCaller(secret *clusterpb.SchoolSecret) *auth.Caller {
	return &auth.Caller{ID: "school:" + s.Name, MeetingIDPrefix: s.GetIDPrefix(), TokenID: secret.Id, IssuedAt: time.UnixMilli(secret.IssuedUnixMs)}
}

// GetNewestSecret requires a valid secret.
func (s *School) GetNewestSecret() *clusterpb.SchoolSecret {
	return s.ValidSecrets[len(s.ValidSecrets)-1]
}

// AddSecret adds a valid secret, and deletes the revoked ones.
func (s *School) AddSecret() error {
	if len(s.ValidSecrets) >= maxValidSecretCount {
		return fmt.Errorf("school %q has %d valid secrets, which is the limit; revoke one first", s.Name, len(s.ValidSecrets))
	}
	privateKey, err := rsa.GenerateKey(rand.Reader, privateKeyBits)
	if err != nil {
		return err
	}
	secret := &clusterpb.SchoolSecret{IssuedUnixMs: time.Now().UnixMilli(), SharedSecret: rand.Text() + rand.Text(), PrivateKey: x509.MarshalPKCS1PrivateKey(privateKey)}
	secret.Id = auth.GetTokenID(secret.SharedSecret + ".")
	s.ValidSecrets = append(s.ValidSecrets, secret)
	s.Secrets = s.ValidSecrets
	return nil
}

// NewUnknownSchoolError returns the error for a name without a registration.
func NewUnknownSchoolError(name string) error {
	return &signaling.Error{Code: CodeNotFound, Message: fmt.Sprintf("no school is registered as %.40q", name)}
}

// ListSchools returns all registrations by name.
func (c *Client) ListSchools(ctx context.Context) (schools []*School, _ error) {
	err := callStore(ctx, func(ctx context.Context) error {
		snapshot, err := c.store.Read(ctx, store.SchoolPrefix)
		if err == nil {
			schools, err = c.decodeSchools(ctx, snapshot.Entries...)
		}
		return err
	})
	return schools, err
}

// ListNestedSchoolNames returns, in ascending order, the registered schools whose meetings a token with prefix matches but does not cover.
// It reads the store, because a gateway's copy may lack a school that already has meetings.
func (c *Client) ListNestedSchoolNames(ctx context.Context, prefix string) (names []string, _ error) {
	for _, namePrefix := range auth.ListNestedNamePrefixes(prefix) {
		var snapshot store.Snapshot
		err := callStore(ctx, func(ctx context.Context) (err error) {
			snapshot, err = c.store.Read(ctx, store.SchoolPrefix+namePrefix)
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, entry := range snapshot.Entries {
			if name := strings.TrimPrefix(entry.Key, store.SchoolPrefix); name != prefix {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return names, nil
}

func (c *Client) decodeSchools(ctx context.Context, entries ...store.Entry) ([]*School, error) {
	revocations, err := readRevocations(ctx, c.store)
	if err != nil {
		return nil, err
	}
	schools := make([]*School, len(entries))
	for index, entry := range entries {
		record := &clusterpb.SchoolRecord{}
		if err = store.DecodeRecord(entry.Value, record); err == nil {
			schools[index], err = ResolveSchool(record, revocations.CheckToken)
		}
		if err != nil {
			return nil, fmt.Errorf("store key %q: %w", entry.Key, err)
		}
	}
	return schools, nil
}

// readSchool returns a school without secrets, and version zero, if name is not registered.
func (c *Client) readSchool(ctx context.Context, name string) (school *School, version uint64, _ error) {
	school = &School{SchoolRecord: &clusterpb.SchoolRecord{Name: name}}
	err := callStore(ctx, func(ctx context.Context) error {
		entry, err := c.store.ReadEntry(ctx, store.SchoolPrefix+name)
		if entry.Version == 0 {
			return err
		}
		schools, err := c.decodeSchools(ctx, entry)
		if err == nil {
			school, version = schools[0], entry.Version
		}
		return err
	})
	return school, version, err
}

// UpdateSchool stores the changes of edit. A school that is not registered yet has no Secrets.
func (c *Client) UpdateSchool(ctx context.Context, caller *auth.Caller, name string, edit func(*School) error) (*School, error) {
	if !auth.IsValidSchoolName(name) {
		return nil, RejectInput(fmt.Errorf("school name is %.40q; expected 1 to 32 lowercase ASCII letters and digits, with - or _ after the first", name))
	}
	school, version, err := c.readSchool(ctx, name)
	if err != nil {
		return nil, err
	}
	previous := proto.CloneOf(school.SchoolRecord)
	if err := edit(school); err != nil {
		return nil, RejectInput(err)
	}
	if proto.Equal(previous, school.SchoolRecord) {
		return school, nil
	}
	return school, c.applyAudited(ctx, caller, func() error {
		return callStore(ctx, func(ctx context.Context) error { return c.writeSchool(ctx, school.SchoolRecord, version) })
	}, newFleetChange("set_school", name))
}

func (c *Client) writeSchool(ctx context.Context, record *clusterpb.SchoolRecord, expectedVersion uint64) error {
	key := store.SchoolPrefix + record.Name
	value, err := store.EncodeRecord(record)
	if err != nil {
		return err
	}
	err = c.store.Retry(ctx, func(ctx context.Context, member *clientv3.Client) error {
		_, err := member.Txn(ctx).If(store.GuardVersion(key, expectedVersion)...).Then(clientv3.OpPut(key, value)).Commit()
		return err
	})
	// The guard also fails in the retry of an attempt that has applied, so the stored value decides.
	entry, readErr := c.store.ReadEntry(ctx, key)
	if err = cmp.Or(err, readErr); err != nil {
		return err
	} else if string(entry.Value) != value {
		return fmt.Errorf("another request has changed school %q; repeat this one", record.Name)
	}
	return announceSchool(ctx, c.store, record.Name, entry.Version)
}

// RevokeSchoolSecrets revokes the school's secret with secretID, or all of them if secretID is nil. It returns their IDs.
func (c *Client) RevokeSchoolSecrets(ctx context.Context, caller *auth.Caller, name string, secretID *string) (revokedIDs []string, _ error) {
	school, version, err := c.readSchool(ctx, name)
	if version == 0 {
		return nil, cmp.Or(err, NewUnknownSchoolError(name))
	}
	selected := slices.DeleteFunc(school.Secrets, func(secret *clusterpb.SchoolSecret) bool { return secretID != nil && secret.Id != *secretID })
	if len(selected) == 0 {
		return nil, &signaling.Error{Code: CodeNotFound, Message: fmt.Sprintf("school %q has no secret with this ID; see galemeet school list", name)}
	}
	for _, secret := range selected {
		if err := c.RevokeToken(ctx, caller, auth.TokenReference{ID: secret.Id}); err != nil {
			return nil, err
		}
		revokedIDs = append(revokedIDs, secret.Id)
	}
	return revokedIDs, nil
}
