// Package recorder is the role that records lessons. It joins each one with the Go client, writes
// the media to its disk as segments without decoding it, and uploads those to the cluster's storage.
package recorder

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/database"
	"github.com/galewood-learning/galemeet/internal/events/eventdb"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/recording"
	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

const (
	// RecordingsPerCore is the default capacity. See docs/recording.md for the measured cost.
	RecordingsPerCore = 200
	joinTimeout       = 5 * time.Second
	leaveTimeout      = time.Second
	pollRetryInterval = 200 * time.Millisecond
	// queuedSegmentCount lets the disk stall for 12 s without a loss.
	queuedSegmentCount = 4
)

// Options has the settings of one recorder process.
type Options struct {
	// DataDirectory holds the segments that the storage does not have yet.
	DataDirectory string
	// Capacity is the most simultaneous recordings.
	Capacity uint32
	// DrainTimeout bounds the wait for the last uploads.
	DrainTimeout time.Duration
}

type recorder struct {
	environment *node.Environment
	options     Options
	spool       *spool
	httpClient  *http.Client
	sessions    sync.WaitGroup

	mutex sync.Mutex
	jobs  map[*clusterpb.RecordingJob]struct{}
}

// Run records until ctx ends. It then leaves its lessons to other recorders, and completes its uploads.
func Run(ctx context.Context, environment *node.Environment, options Options) error {
	destination, err := storage.Open(environment.Config)
	if err != nil {
		return err
	}
	httpClient, err := newHTTPClient(environment)
	if err != nil {
		return err
	}
	opened, err := database.Open(environment.Config)
	if err != nil {
		return err
	}
	defer opened.Close()
	r := &recorder{
		environment: environment, options: options, httpClient: httpClient, jobs: map[*clusterpb.RecordingJob]struct{}{},
		spool: newSpool(options.DataDirectory, destination, eventdb.NewUsed(opened), environment.Logger),
	}
	r.registerMetrics()
	var maintenance sync.WaitGroup
	defer maintenance.Wait()
	uploadContext, stopUploads := context.WithCancel(context.WithoutCancel(ctx))
	defer stopUploads()
	if err := r.spool.resumeUploads(uploadContext); err != nil {
		return fmt.Errorf("--data-directory: %w", err)
	}
	maintenance.Go(func() { r.spool.runMaintenance(uploadContext) })
	maintenance.Go(func() { r.spool.checkStorage(uploadContext, environment.Name) })
	r.pollJobs(ctx, uploadContext)
	r.sessions.Wait()
	defer time.AfterFunc(options.DrainTimeout, stopUploads).Stop()
	if r.spool.uploaders.Wait(); uploadContext.Err() != nil {
		return fmt.Errorf("uploads are incomplete after --drain-timeout; start a recorder with --data-directory %s to complete them", options.DataDirectory)
	}
	return nil
}

// newHTTPClient trusts the system's authorities, and the cluster's own for the certificate of galemeet init.
func newHTTPClient(environment *node.Environment) (*http.Client, error) {
	roots, rootsErr := x509.SystemCertPool()
	authority, err := os.ReadFile(environment.Secrets.AuthorityFile)
	if err := errors.Join(rootsErr, err); err != nil {
		return nil, err
	}
	roots.AppendCertsFromPEM(authority)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}, nil
}

func (r *recorder) registerMetrics() {
	addGauge := func(name, help string, getValue func() float64) {
		r.environment.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "galemeet_recorder_" + name, Help: help}, getValue))
	}
	addGauge("recordings", "Lessons that this recorder records.", func() float64 { return float64(len(r.describeLoad().Jobs)) })
	addGauge("capacity", "Most simultaneous recordings. It is zero while the disk is full.", func() float64 { return float64(r.describeLoad().Capacity) })
	r.environment.Metrics.MustRegister(r.spool.backlogBytes)
}

func (r *recorder) describeLoad() *clusterpb.RecorderLoad {
	load := &clusterpb.RecorderLoad{Name: r.environment.Name, UploadingRecordingIds: r.spool.listUploadingIDs()}
	if !r.spool.hasWriteFailed.Load() {
		load.Capacity = r.options.Capacity
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for job := range r.jobs {
		load.Jobs = append(load.Jobs, &clusterpb.RecordingJob{MeetingId: job.MeetingId})
	}
	return load
}

func (r *recorder) addJob(job *clusterpb.RecordingJob) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.jobs[job] = struct{}{}
}

func (r *recorder) removeJob(job *clusterpb.RecordingJob) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.jobs, job)
}

func (r *recorder) pollJobs(ctx, uploadContext context.Context) {
	leader := clusterpb.NewRecorderPlacementClient(r.environment.GlobalLeader)
	for ctx.Err() == nil {
		response, err := leader.PollJobs(ctx, &clusterpb.PollJobsRequest{Load: r.describeLoad()})
		if err != nil {
			clock.Sleep(ctx, pollRetryInterval)
		} else if !r.environment.IsReady() {
			r.environment.SetStatus(node.Status{Ready: true})
		}
		for _, job := range response.GetJobs() {
			r.addJob(job)
			r.sessions.Go(func() {
				defer r.removeJob(job)
				if err := r.recordLesson(ctx, uploadContext, job); err != nil && ctx.Err() == nil {
					r.environment.Logger.Warn("a recording session has failed", "error", err)
				}
			})
		}
	}
}

func (r *recorder) recordLesson(ctx, uploadContext context.Context, job *clusterpb.RecordingJob) error {
	if r.spool.hasWriteFailed.Load() {
		return errors.New("a write to --data-directory has failed since the last report of the capacity")
	}
	const topLayer = signaling.LayerCount - 1
	joinedClient, err := client.Join(ctx, client.Config{
		GatewayURLs: job.GatewayUrls, Token: job.Token, JoinTimeout: joinTimeout, ReportSenderClocks: true,
		// A second camera is rare, so the forwarder reserves only its base layer.
		SlotLayers: []uint32{topLayer, topLayer, 0}, AudioSlotCount: signaling.MaxAudioSlotCount,
	}, r.httpClient)
	if err != nil {
		return err
	}
	defer leaveLesson(uploadContext, joinedClient)
	joined, state, startTime := joinedClient.GetJoined(), joinedClient.GetRoster().Settings.Recording, time.Now()
	if state.Status != signaling.RecordingRunning {
		return nil
	}
	output := r.spool.startUpload(uploadContext, eventdb.Upload{
		RecordingID: recording.MakeID(job.MeetingId, joined.LessonID, state.StartUnixMs),
		MeetingID:   job.MeetingId, LessonID: joined.LessonID, StartUnixMs: state.StartUnixMs, Session: joined.RosterVersion,
	})
	ctx, abortCapture := context.WithCancelCause(ctx)
	defer abortCapture(nil)
	segments := make(chan capturedSegment, queuedSegmentCount)
	defer close(segments)
	r.sessions.Go(func() {
		defer output.endCapture()
		for segment := range segments {
			if err := output.addSegment(uploadContext, segment); err != nil {
				abortCapture(err)
			}
		}
	})
	return (&session{client: joinedClient, capture: newCapture(state.Scope, joined.RosterVersion, startTime), startTime: startTime, segments: segments}).captureMedia(ctx)
}

func leaveLesson(ctx context.Context, joinedClient *client.Client) {
	ctx, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	// After a failure, the session has ended already or expires.
	_ = joinedClient.Leave(ctx)
}
