package recorder

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

const (
	// leaseDuration is how long a recording waits for a crashed recorder before it is finished without it.
	leaseDuration   = 6 * time.Second
	renewalInterval = 2 * time.Second
	// uploadSuffix ends the name of each upload's directory. The spool ignores all other files.
	uploadSuffix = ".upload"
	// probeBytes is the space for segments below which a recorder whose disk has failed takes no recording.
	probeBytes = 16 << 20
	// maxMoveCount keeps the objects of a backlog from sharing the link until all of them time out.
	maxMoveCount = 64
)

// spool keeps objects on the recorder's disk until the storage has them and the database knows of them.
type spool struct {
	directory   storage.Directory
	destination storage.Storage
	tables      *eventdb.Tables
	logger      *slog.Logger
	processID   string
	registrar   registrar
	moveSlots   *semaphore.Weighted

	// ownerIDs is nil until the first result of readOwnerIDs.
	ownerMutex sync.Mutex
	ownerIDs   []string

	uploaders   sync.WaitGroup
	uploadCount atomic.Int64
	// incompleteUploads has each *upload with objects that the storage lacks, now or later.
	incompleteUploads sync.Map
	backlogBytes      prometheus.Gauge
	warnings          rate.Sometimes
	// hasWriteFailed is set until the disk has taken a probe.
	hasWriteFailed atomic.Bool
}

func newSpool(directory string, destination storage.Storage, tables *eventdb.Tables, logger *slog.Logger) *spool {
	return &spool{
		directory: storage.Directory(directory), destination: destination, tables: tables, logger: logger, processID: rand.Text(), warnings: rate.Sometimes{Interval: 10 * time.Second},
		registrar: registrar{tables: tables, writerLock: make(chan struct{}, 1)}, moveSlots: semaphore.NewWeighted(maxMoveCount),
		backlogBytes: prometheus.NewGauge(prometheus.GaugeOpts{Name: "galemeet_recorder_backlog_bytes", Help: "Size of the segments that only this recorder's disk has."}),
	}
}

// resumeUploads continues the uploads of an earlier process.
func (s *spool) resumeUploads(ctx context.Context) error {
	entries, err := os.ReadDir(string(s.directory))
	if errors.Is(err, fs.ErrNotExist) {
		return os.MkdirAll(string(s.directory), 0o700)
	}
	for _, entry := range entries {
		if err == nil && strings.HasSuffix(entry.Name(), uploadSuffix) {
			err = s.resumeUpload(ctx, entry.Name())
		}
	}
	return err
}

func (s *spool) resumeUpload(ctx context.Context, directoryName string) error {
	objects, err := s.directory.ListObjects(ctx, directoryName)
	if err != nil {
		return err
	}
	var descriptionName string
	for _, object := range objects {
		if strings.HasSuffix(object.Name, descriptionSuffix) {
			descriptionName = object.Name
		} else if isSegment(object) {
			s.backlogBytes.Add(float64(object.ByteCount))
		}
	}
	if descriptionName == "" {
		// The description is durable before the first segment is written.
		return s.directory.DeleteObjects(ctx, directoryName)
	}
	var description eventdb.Upload
	content, err := s.directory.ReadObject(ctx, directoryName, descriptionName)
	if err = errors.Join(err, json.Unmarshal(content, &description)); err != nil {
		return fmt.Errorf("read %s: %w", filepath.Join(string(s.directory), directoryName, descriptionName), err)
	}
	s.startUpload(ctx, description).endCapture()
	return nil
}

// startUpload returns an upload that runs until it is complete or ctx ends.
func (s *spool) startUpload(ctx context.Context, description eventdb.Upload) *upload {
	u := &upload{spool: s, directoryName: fmt.Sprintf("%s-%x%s", description.RecordingID, description.Session, uploadSuffix), changes: make(chan struct{}, 1)}
	u.captureContext, u.endCapture = context.WithCancel(ctx)
	u.description.Store(&description)
	s.uploadCount.Add(1)
	s.incompleteUploads.Store(u, nil)
	s.uploaders.Go(func() {
		defer s.uploadCount.Add(-1)
		u.runUntilComplete(ctx)
	})
	return u
}

func (s *spool) readOwnerIDs(ctx context.Context) ([]string, error) {
	// The timeout includes the wait for the mutex.
	ctx, cancel := context.WithTimeout(ctx, s.tables.GetCallTimeout())
	defer cancel()
	s.ownerMutex.Lock()
	defer s.ownerMutex.Unlock()
	if s.ownerIDs == nil {
		ownerIDs, err := s.tables.ListOwnerIDs(ctx)
		if err != nil {
			return nil, err
		}
		s.ownerIDs = ownerIDs
	}
	return s.ownerIDs, nil
}

func (s *spool) listUploadingIDs() (recordingIDs []string) {
	for u := range s.incompleteUploads.Range {
		recordingIDs = append(recordingIDs, u.(*upload).description.Load().RecordingID)
	}
	return recordingIDs
}

// checkStorage logs why recordings could not be stored or played. The recorder still takes lessons, because its disk bridges an outage.
func (s *spool) checkStorage(ctx context.Context, recorderName string) {
	prepareStorage := func() error {
		ctx, cancel := context.WithTimeout(ctx, storageTimeout)
		defer cancel()
		return storage.Prepare(ctx, s.destination, s.tables)
	}
	preparationErr := prepareStorage()
	if preparationErr != nil {
		s.waitForDatabase(ctx)
		preparationErr = prepareStorage()
	}
	checkContext, cancel := context.WithTimeout(ctx, storageTimeout)
	defer cancel()
	if err := storage.Probe(checkContext, s.destination, recorderName); err != nil && ctx.Err() == nil {
		s.logger.Error("the storage of recordings does not work; segments stay on this disk", "error", errors.Join(preparationErr, err))
	}
}

// waitForDatabase has no timeout, because a new cluster's database is usable only after the bootstrap.
func (s *spool) waitForDatabase(ctx context.Context) {
	for isUsable := false; !isUsable && clock.Sleep(ctx, retryInterval); {
		_, err := s.readOwnerIDs(ctx)
		isUsable = err == nil
	}
}

// runMaintenance renews the leases of all uploads, and probes a failed disk, until ctx ends.
func (s *spool) runMaintenance(ctx context.Context) {
	for clock.Sleep(ctx, renewalInterval) {
		// A recording that begins in an outage of the database needs the cached result. upload.makeAdoptable reports a failure.
		_, _ = s.readOwnerIDs(ctx)
		if s.uploadCount.Load() > 0 {
			s.logFailure(s.registrar.renewUploads(ctx, s.processID))
		}
		if s.hasWriteFailed.Load() {
			const directoryName = "probe" + uploadSuffix
			err := s.directory.CreateObject(ctx, directoryName, "probe"+storage.SegmentSuffix, make([]byte, probeBytes))
			s.hasWriteFailed.Store(errors.Join(err, s.directory.DeleteObjects(ctx, directoryName)) != nil)
		}
	}
}

func (s *spool) logFailure(err error) {
	if err != nil {
		s.warnings.Do(func() {
			s.logger.Warn("the storage or the history database has failed; segments stay on this disk", "error", err)
		})
	}
}
