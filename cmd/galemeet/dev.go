package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/demo"
	"github.com/galewood-learning/galemeet/internal/loadtest/bench"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/web"
)

const (
	devMeetingID     = "demo"
	devStartTimeout  = 2 * time.Minute
	devTokenLifetime = 24 * time.Hour
)

func init() { registerCommand(newDevCommand) }

type devOptions struct {
	directory        string
	forwarderCount   int
	recorderCount    int
	turnCount        int
	transcriptionURL string
	nodeLease        time.Duration
	runDemo          bool
	printJSON        bool
}

// devSummary is the output of --json.
type devSummary struct {
	ConfigPath    string       `json:"config"`
	GatewayURLs   []string     `json:"gateway_urls"`
	TeacherLink   string       `json:"teacher_link"`
	StudentLink   string       `json:"student_link"`
	DashboardLink string       `json:"dashboard_link"`
	Processes     []devProcess `json:"processes"`
}

type devProcess struct {
	Name    string   `json:"name"`
	Role    pki.Role `json:"role"`
	Address string   `json:"address"`
	PID     int      `json:"pid"`
}

func newDevCommand() *cobra.Command {
	var options devOptions
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole cluster on loopback and print a meeting link",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runDev(command.Context(), command.OutOrStdout(), options)
		},
	}
	flags := command.Flags()
	flags.BoolVar(&options.runDemo, "demo", false, "add synthetic classes, and test patterns in the printed meeting")
	flags.StringVar(&options.directory, "directory", "", "new directory for the cluster's files and logs (default: temporary)")
	flags.IntVar(&options.forwarderCount, "forwarders", 2, "number of forwarders")
	flags.IntVar(&options.recorderCount, "recorders", 1, "number of recorders; 0 turns recording off")
	flags.StringVar(&options.transcriptionURL, "transcription-url", "", "`URL` of a speech-to-text server's /v1/audio/transcriptions, for automatic captions")
	flags.IntVar(&options.turnCount, "turn-servers", 1, "number of TURN servers, which use TCP without TLS")
	flags.DurationVar(&options.nodeLease, "node-lease", config.NewCluster().Lease.NodeDuration, "node lease; raise it if the machine stalls for longer")
	flags.BoolVar(&options.printJSON, "json", false, "print the links and processes as JSON")
	return command
}

func runDev(ctx context.Context, output io.Writer, options devOptions) (err error) {
	if options.forwarderCount < 1 {
		return fmt.Errorf("--forwarders is %d; expected at least 1", options.forwarderCount)
	}
	if options.directory == "" {
		if options.directory, err = os.MkdirTemp("", "galemeet-dev-"); err != nil {
			return err
		}
		defer os.RemoveAll(options.directory)
	}
	startContext, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	cluster, err := localcluster.Start(startContext, localcluster.Options{
		Directory: options.directory,
		Zones:     []localcluster.Zone{{Name: "local", ForwarderCount: options.forwarderCount, GatewayCount: 2, RecorderCount: options.recorderCount, TURNCount: options.turnCount}},
		Configure: func(cluster *config.Cluster) {
			cluster.Lease.NodeDuration = options.nodeLease
			cluster.Lease.ZoneDuration = max(cluster.Lease.ZoneDuration, 2*options.nodeLease)
			cluster.Transcription.URL = options.transcriptionURL
		},
		PlainHTTP: true,
	})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	keyring, err := auth.LoadClusterKeyring(cluster.SecretsDirectory)
	if err != nil {
		return err
	}
	summary, err := summarizeDevCluster(cluster, keyring)
	if err != nil {
		return err
	}
	if err := summary.write(output, options.printJSON); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	if options.runDemo {
		group.Go(func() error { return demo.RunClassmates(ctx, keyring, summary.GatewayURLs, devMeetingID) })
		group.Go(func() error { return bench.RunDemo(ctx, cluster) })
	}
	<-ctx.Done()
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func summarizeDevCluster(cluster *localcluster.Cluster, keyring *auth.Keyring) (*devSummary, error) {
	summary := &devSummary{ConfigPath: cluster.ConfigPath, GatewayURLs: cluster.GetGatewayURLs("")}
	for _, process := range cluster.Processes {
		summary.Processes = append(summary.Processes, devProcess{process.Name, process.Role, process.Address.String(), process.GetPID()})
	}
	for _, link := range []struct {
		role   signaling.Role
		name   string
		target *string
	}{{signaling.RoleTeacher, "Teacher", &summary.TeacherLink}, {signaling.RoleStudent, "Student", &summary.StudentLink}} {
		token, err := keyring.IssueToken(auth.Claims{
			ParticipantID: string(link.role),
			MeetingID:     devMeetingID,
			Role:          link.role,
			Name:          link.name,
			ExpiresAt:     time.Now().Add(devTokenLifetime),
		})
		if err != nil {
			return nil, err
		}
		*link.target = web.GetMeetingLink(summary.GatewayURLs[0], token)
	}
	apiToken, err := keyring.IssueAPIToken(auth.Caller{ID: "dashboard"}, time.Now().Add(devTokenLifetime))
	if err != nil {
		return nil, err
	}
	summary.DashboardLink = web.GetDashboardLink(summary.GatewayURLs[0], apiToken)
	return summary, nil
}

func (s *devSummary) write(output io.Writer, asJSON bool) error {
	if asJSON {
		return json.NewEncoder(output).Encode(s)
	}
	_, err := fmt.Fprintf(output, `The cluster is running as %d processes. Ctrl-C stops it.

Join as the teacher:
  %s

Join as a student:
  %s

Watch the fleet:
  %s

For other galemeet commands:
  export GALEMEET_CONFIG=%s
`, len(s.Processes), s.TeacherLink, s.StudentLink, s.DashboardLink, s.ConfigPath)
	return err
}
