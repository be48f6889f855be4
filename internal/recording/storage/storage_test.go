package storage

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
)

// listenBelowEphemeralPorts takes a port that neither the kernel nor a local cluster assigns to another process once it is closed.
func listenBelowEphemeralPorts(t *testing.T) (listener net.Listener) {
	var err error
	for _, offset := range rand.Perm(2000) {
		if listener, err = net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", 6000+offset)); err == nil {
			break
		}
	}
	require.NoError(t, err)
	return listener
}

// startSeaweedFS returns an empty bucket of a new S3 server on loopback.
func startSeaweedFS(t *testing.T) Storage {
	program, err := exec.LookPath("weed")
	if err != nil {
		if program, err = exec.LookPath("../../../bin/seaweedfs/bin/weed"); err != nil {
			t.Skip("weed is not installed; tools/install-test-tools installs it if micromamba is present")
		}
	}
	directory := t.TempDir()
	arguments := []string{"server", "-s3", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.volumeSizeLimitMB=8", "-volume.max=32", "-volume.minFreeSpace=0", "-s3.port.iceberg=0", "-master.telemetry=false"}
	var listeners []net.Listener
	for _, name := range []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"} {
		listener := listenBelowEphemeralPorts(t)
		listeners, arguments = append(listeners, listener), append(arguments, fmt.Sprintf("-%s=%d", name, listener.Addr().(*net.TCPAddr).Port))
	}
	for _, listener := range listeners {
		require.NoError(t, listener.Close())
	}
	server := exec.CommandContext(t.Context(), program, arguments...)
	server.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID=test-key", "AWS_SECRET_ACCESS_KEY=test-secret")
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	require.NoError(t, os.WriteFile(filepath.Join(directory, "credentials"), []byte("test-key\r\ntest-secret\r\n"), 0o600))
	settings := config.S3{Endpoint: "http://" + listeners[0].Addr().String(), Bucket: "recordings", Region: "us-east-1", CredentialsFile: "credentials"}
	objects, err := Open(&config.Cluster{Directory: directory, Recording: config.Recording{S3: settings}})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		// It fails once the bucket exists.
		_ = objects.(*bucket).client.MakeBucket(t.Context(), settings.Bucket, minio.MakeBucketOptions{})
		require.NoError(collect, objects.CreateObject(t.Context(), "probe", "probe", []byte("probe")))
	}, 2*time.Minute, 200*time.Millisecond)
	return objects
}

func TestDirectoryKeepsImmutableObjects(t *testing.T) {
	objects := Directory(t.TempDir())
	checkStorage(t, objects)
	require.NoError(t, objects.CreateObject(t.Context(), "id2", "a", []byte("replacement")))
	content, err := objects.ReadObject(t.Context(), "id2", "a")
	require.NoError(t, err)
	require.Equal(t, "other", string(content))
}

func TestBucketKeepsObjects(t *testing.T) { checkStorage(t, startSeaweedFS(t)) }

func checkStorage(t *testing.T, objects Storage) {
	ctx := t.Context()
	for _, write := range [][3]string{{"id", "b", "original"}, {"id", "b", "original"}, {"id", "a", "1"}, {"id2", "a", "other"}} {
		require.NoError(t, objects.CreateObject(ctx, write[0], write[1], []byte(write[2])))
	}
	content, err := objects.ReadObject(ctx, "id", "b")
	require.NoError(t, err)
	require.Equal(t, "original", string(content))
	content, err = objects.ReadRange(ctx, "id", "b", 2, 3)
	require.NoError(t, err)
	require.Equal(t, "igi", string(content))
	_, err = objects.ReadRange(ctx, "id", "b", 6, 3)
	require.Error(t, err)
	requireObjects := func(recordingID string, expected ...Object) {
		listed, err := objects.ListObjects(ctx, recordingID)
		require.NoError(t, err)
		for index := range listed {
			require.WithinDuration(t, time.Now(), listed[index].CreationTime, time.Hour)
			listed[index].CreationTime = time.Time{}
		}
		require.Equal(t, expected, listed)
	}
	requireObjects("id", Object{Name: "a", ByteCount: 1}, Object{Name: "b", ByteCount: 8})
	var recordingIDs []string
	for recordingID, err := range objects.IterateRecordingIDs(ctx) {
		require.NoError(t, err)
		recordingIDs = append(recordingIDs, recordingID)
	}
	require.Subset(t, recordingIDs, []string{"id", "id2"})
	require.NoError(t, objects.DeleteObjects(ctx, "id"))
	require.NoError(t, objects.DeleteObjects(ctx, "id"))
	requireObjects("id")
	requireObjects("id2", Object{Name: "a", ByteCount: 5})
	require.NoError(t, Probe(ctx, objects, "recorder-1"))
	requireObjects("probe-recorder-1")
}

func TestBucketNeedsNoConditionalWriteAndProbeReportsOtherRefusals(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPut || request.Header.Get("If-None-Match") != "" {
			writer.WriteHeader(http.StatusNotImplemented)
		}
	}))
	defer server.Close()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "credentials"), []byte("test-key test-secret"), 0o600))
	objects, err := Open(&config.Cluster{Directory: directory, Recording: config.Recording{S3: config.S3{Endpoint: server.URL, Bucket: "recordings", Region: "test", CredentialsFile: "credentials"}}})
	require.NoError(t, err)
	require.NoError(t, objects.CreateObject(t.Context(), "id", "a", []byte("content")))
	require.ErrorContains(t, Probe(t.Context(), objects, "recorder-1"), "Not Implemented")
}
