package gateway_test

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/store/migration/format2pb"
)

const (
	secondFixturePath = "testdata/second_release.json.gz"
	releaseChatText   = "Größer als 7?"
	witnessCount      = 3
)

var (
	secondReleaseBinary  = flag.String("release.binary", "", "executable of commit 476af7e for TestOpenStoreOfSecondRelease")
	witnessLeaseSettings = map[string]any{"node_duration": "1500ms", "outage_duration": "6s"}
)

func (c *releaseCluster) issueMeetingsToken(t *testing.T) {
	c.apiToken = strings.TrimSpace(c.runCommand(t, "token", "--api", "portal", "--scope", "meetings"))
}

// requireSecondReleaseState starts the stopped cluster, and checks expected, the ban and the chat.
func (c *releaseCluster) requireSecondReleaseState(t *testing.T, expected releaseState) {
	c.isReceiverUp.Store(true)
	c.startAll(t)
	c.issueMeetingsToken(t)
	require.Equal(t, expected, c.readState(t, c.receiver))
	_, err := c.joinMeeting(t, 0, stepTimeout, bannedStudent)
	require.ErrorContains(t, err, string(signaling.CodeBanned))

	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	var issued struct{ Token string }
	require.NoError(t, json.Unmarshal([]byte(c.callAPI(t, http.StatusOK, http.MethodPost, "/v1/tokens", `{"meeting_id":"math","participant_id":"late"}`)), &issued))
	member, err := client.Join(ctx, client.Config{GatewayURLs: c.GetGatewayURLs(""), Token: issued.Token, DisableMedia: true, JoinTimeout: stepTimeout}, c.httpClient)
	require.NoError(t, err)
	defer member.Close()
	for {
		event, err := member.ReadEvent(ctx)
		require.NoError(t, err)
		if chat, isChat := event.(client.ChatEvent); isChat {
			require.Equal(t, releaseChatText, chat.Text)
			return
		}
	}
}

// The second release runs a scheduled lesson while its webhook's receiver is down, and then every process is killed.
// It needs an idle machine: that release shrinks a refused batch, so the receiver never sees an event that comes late.
func TestOpenStoreOfSecondRelease(t *testing.T) {
	t.Parallel()
	if *secondReleaseBinary == "" {
		t.Skip("this test generates the fixture; set -release.binary and -release.update")
	}
	c := startReleaseCluster(t, *secondReleaseBinary, witnessCount, witnessLeaseSettings)
	backupPath := filepath.Join(t.TempDir(), "backup")
	require.Eventually(t, func() bool {
		c.runCommand(t, "backup", backupPath)
		backup, err := os.ReadFile(backupPath)
		return err == nil && bytes.Contains(backup, []byte(store.CommitteePrefix))
	}, 2*stepTimeout, 500*time.Millisecond, "the store has no committee of witnesses")
	c.issueMeetingsToken(t)
	c.runCommand(t, "meeting", "schedule", "math", "--start", time.Now().UTC().Format(time.RFC3339), "--size", "5", "--zone", "north")
	teacher := c.addMember(t, 0, `{"meeting_id":"math","participant_id":"teacher","role":"teacher","name":"Müller"}`)
	require.NoError(t, c.addMember(t, 0, `{"meeting_id":"math","participant_id":"stays"}`).SendChat(t.Context(), releaseChatText))
	for _, meetingID := range []string{"math", "art"} {
		require.NoError(t, c.addMember(t, 0, `{"meeting_id":"`+meetingID+`","participant_id":"leaves"}`).Leave(t.Context()))
	}
	c.addMember(t, 0, bannedStudent)
	require.NoError(t, teacher.Moderate(t.Context(), signaling.Moderate{Action: signaling.ActionBan, ParticipantID: "banned"}))
	c.runCommand(t, "meeting", "moderate", "math", "mute_all")
	require.Eventually(t, func() bool {
		encoded, err := json.Marshal(c.refused.copyEvents())
		return err == nil && bytes.Contains(encoded, []byte("mute_all"))
	}, 2*stepTimeout, pollInterval)
	expected := c.readState(t, c.refused)
	if *updatesFixture {
		c.writeFixture(t, secondFixturePath, expected)
	}

	localcluster.KillAll(c.Processes)
	c.binary = clustertest.BuildBinary(t)
	c.requireSecondReleaseState(t, expected)
}

// This test needs no git history.
func TestRestoreBackupOfSecondRelease(t *testing.T) {
	t.Parallel()
	backupPath, expected := readFixture(t, secondFixturePath, func(backup []byte, fixtureTime time.Time, shift time.Duration) []byte {
		require.True(t, bytes.Contains(backup, []byte(store.CommitteePrefix)), "the fixture has no committee of witnesses")
		return rewriteBackup(t, backup, func(content []byte) []byte { return shiftTimes(content, fixtureTime, shift) })
	})
	c := startReleaseCluster(t, clustertest.BuildBinary(t), witnessCount, witnessLeaseSettings)
	localcluster.KillAll(c.Processes)
	target := c.SelectRole(pki.RoleGlobalController)[0]
	c.runCommand(t, "restore", backupPath, "--name", target.Name, "--data-directory", target.DataDirectory, "--keep-api-tokens")
	c.requireSecondReleaseState(t, expected)
}

// rewriteBackup applies convert to each revision in backup, which has no checksum. It decompresses the webhook's queue for that.
func rewriteBackup(t *testing.T, backup []byte, convert func([]byte) []byte) []byte {
	headerBytes, path := bytes.IndexByte(backup, '\n')+1, filepath.Join(t.TempDir(), "database")
	require.NoError(t, os.WriteFile(path, backup[headerBytes:], 0o600))
	database, err := bbolt.Open(path, 0o600, nil)
	require.NoError(t, err)
	queueRecordCount := 0
	err = database.Update(func(transaction *bbolt.Tx) error {
		bucket, converted := transaction.Bucket(schema.Key.Name()), map[string][]byte{}
		err := bucket.ForEach(func(revision, value []byte) (err error) {
			var pair mvccpb.KeyValue
			require.NoError(t, proto.Unmarshal(value, &pair))
			if !bytes.HasPrefix(pair.Key, []byte("q/")) {
				converted[string(revision)] = convert(value)
				return nil
			}
			queueRecordCount++
			pair.Value = rewriteQueueRecord(t, pair.Value, convert)
			converted[string(revision)], err = proto.Marshal(&pair)
			return err
		})
		for revision, value := range converted {
			err = errors.Join(err, bucket.Put([]byte(revision), value))
		}
		return err
	})
	require.NoError(t, errors.Join(err, database.Close()))
	require.Positive(t, queueRecordCount, "the fixture has no compressed events")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return slices.Concat(backup[:headerBytes], content)
}

func rewriteQueueRecord(t *testing.T, value []byte, convert func([]byte) []byte) []byte {
	var record format2pb.QueueRecord
	require.NoError(t, store.DecodeRecord(value, &record))
	for _, block := range record.Blocks {
		events, readErr := io.ReadAll(flate.NewReader(bytes.NewReader(block.Content)))
		var content bytes.Buffer
		compressor, err := flate.NewWriter(&content, flate.DefaultCompression)
		require.NoError(t, errors.Join(readErr, err))
		_, err = compressor.Write(convert(events))
		require.NoError(t, errors.Join(err, compressor.Close()))
		block.Content = content.Bytes()
	}
	// The second release writes the format version and no checksum.
	encoded, err := proto.MarshalOptions{}.MarshalAppend([]byte{value[0]}, &record)
	require.NoError(t, err)
	return encoded
}
