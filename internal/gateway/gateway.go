package gateway

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/captions"
	"github.com/galewood-learning/galemeet/internal/clock"
	"github.com/galewood-learning/galemeet/internal/clusternet"
	"github.com/galewood-learning/galemeet/internal/gateway/admin"
	"github.com/galewood-learning/galemeet/internal/gateway/connectiontest"
	"github.com/galewood-learning/galemeet/internal/gateway/forwarderlink"
	"github.com/galewood-learning/galemeet/internal/gateway/httpapi"
	"github.com/galewood-learning/galemeet/internal/gateway/meeting"
	"github.com/galewood-learning/galemeet/internal/gateway/platform"
	"github.com/galewood-learning/galemeet/internal/gateway/platform/bigbluebutton"
	"github.com/galewood-learning/galemeet/internal/gateway/platform/lti"
	"github.com/galewood-learning/galemeet/internal/gateway/proxy"
	"github.com/galewood-learning/galemeet/internal/gateway/socket"
	"github.com/galewood-learning/galemeet/internal/membership"
	"github.com/galewood-learning/galemeet/internal/node"
	"github.com/galewood-learning/galemeet/internal/panics"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/providerexchange"
	"github.com/galewood-learning/galemeet/internal/recording/playback"
	"github.com/galewood-learning/galemeet/internal/roster"
	"github.com/galewood-learning/galemeet/internal/roster/rosterstore"
	"github.com/galewood-learning/galemeet/internal/store"
	"github.com/galewood-learning/galemeet/internal/system"
	"github.com/galewood-learning/galemeet/internal/turn"
	"github.com/galewood-learning/galemeet/web"
)

// DefaultDrainTimeout outlasts an election of the global leader, which moves the meetings.
const DefaultDrainTimeout = 5 * time.Second

// Options has the settings of one gateway process.
type Options struct {
	// ListenAddress is the host:port for clients.
	ListenAddress string
	// PublicURL is the base URL that clients use. It defaults to the listener's address.
	PublicURL string
	// PlainHTTP serves clients without TLS. ListenAddress must then be a loopback address.
	PlainHTTP bool
	// ControlPort is the TCP port for other gateways. Zero selects a free one.
	ControlPort uint16
	// DrainTimeout bounds the wait for other gateways to take the meetings. Zero selects the default.
	DrainTimeout time.Duration
}

// gateway connects the parts of the role.
type gateway struct {
	environment *node.Environment
	options     Options
	leader      clusterpb.GlobalControllerClient
	store       *store.Client
	revocations admin.Revocations
	schools     platform.Schools
	nonces      *lti.NonceStore
	forwarders  *forwarderlink.Pool
	metrics     *metrics
	cluster     *clusterView
	registry    *registry
	router      *router
	endpoint    *signalEndpoint
	service     *service
	admin       *admin.Client

	// storeProbeStartTime is the boot time at which the unanswered read of probeStore began, or zero.
	storeProbeStartTime atomic.Int64
	isIsolatedFromStore atomic.Bool

	workers sync.WaitGroup
	// stopWatch ends the current incarnation's watch. Only membership events use it.
	stopWatch context.CancelFunc
}

// Run serves clients until ctx ends, and then drains.
func Run(ctx context.Context, environment *node.Environment, options Options) error {
	options.DrainTimeout = cmp.Or(options.DrainTimeout, DefaultDrainTimeout)
	if err := pki.UpgradeTokenKeys(environment.Secrets.Directory); err != nil {
		return err
	}
	keyring, err := auth.LoadClusterKeyring(environment.Secrets.Directory)
	if err != nil {
		return err
	}
	turnSecret, err := turn.LoadSecret(environment.Config, environment.Secrets.ClusterKey)
	if err != nil {
		return err
	}
	counters := newMetrics(environment.Metrics)
	limits := computeConnectionLimits(environment.Config.Gateway.MaxConnectionCount, node.GetOpenFileLimit())
	if limits.maxConnectionCount < environment.Config.Gateway.MaxConnectionCount {
		environment.Logger.Info("the limit of open files lowers gateway.max_connection_count", "max_connection_count", limits.maxConnectionCount)
	}
	node.GrowDescriptorTable(limits.maxConnectionCount + limits.maxQueueLength)
	refusals := &refusalPeriod{memberTimeout: environment.Config.Gateway.MemberTimeout}
	clientListener, err := listenPublicly(environment.Config, &options, limits.maxQueueLength-limits.getMaxExcessCount(), func() {
		counters.observeShedConnection()
		refusals.recordRefusal(clock.ReadBootTime())
	})
	if err != nil {
		return err
	}
	defer clientListener.Close()
	clientListener.registerMetrics(environment.Metrics)
	controlListener, err := environment.Network.Listen(environment.Network.FormatAddress(options.ControlPort))
	if err != nil {
		return err
	}
	defer controlListener.Close()
	storeClient, err := store.NewClusterClient(environment)
	if err != nil {
		return err
	}
	defer storeClient.Close()
	committer := store.NewCommitter(storeClient, store.CommitterOptions{IsCongested: clientListener.gate.IsCongested, PacesSmallGroups: true})
	defer committer.Close()

	endpoint := &signalEndpoint{hub: socket.NewHub(clientListener.gate.IsCongested), metrics: counters, refusals: refusals, slots: &connectionSlots{limits: limits}, tickets: clientListener.tickets}
	g := newGateway(environment, options, keyring, endpoint, rosterstore.New(committer))
	g.store, g.cluster.shards = storeClient, storeClient.GetShards()
	g.revocations.CheckSchoolUnregistered = g.schools.CheckUnregistered
	g.registry.services.TURN = turn.Issuer{Servers: environment.Config.TURN.Servers, Secret: turnSecret}
	g.nonces = &lti.NonceStore{Client: storeClient, Committer: committer}
	environment.SetReadinessCheck(g.checkStoreIsolation)
	stopHistoryWorkers, err := startHistoryWorkers(environment, storeClient)
	if err != nil {
		return err
	}
	defer stopHistoryWorkers()
	stopRecorder, err := startQualityRecorder(environment, g.store, g.registry.services)
	if err != nil {
		return err
	}
	defer stopRecorder()
	g.admin = admin.NewClient(environment, storeClient)
	defer g.admin.Close()
	stopFinisher, err := g.enableRecording()
	if err != nil {
		return err
	}
	defer stopFinisher()
	if environment.Config.Transcription.URL != "" {
		if g.registry.services.Transcriber, err = captions.NewTranscriber(environment.Config, environment.Logger); err != nil {
			return err
		}
	}
	return g.serve(ctx, clientListener, controlListener)
}

func newGateway(environment *node.Environment, options Options, keyring *auth.Keyring, endpoint *signalEndpoint, rosters *rosterstore.Store) *gateway {
	g := &gateway{
		environment: environment,
		options:     options,
		leader:      clusterpb.NewGlobalControllerClient(environment.GlobalLeader),
		metrics:     endpoint.metrics,
		endpoint:    endpoint,
	}
	g.cluster = &clusterView{zone: environment.Zone, publicURL: options.PublicURL, refusals: endpoint.refusals}
	g.cluster.fleetRefusals.memberTimeout = environment.Config.Gateway.MemberTimeout
	g.forwarders = forwarderlink.NewPool(newDialer(environment, pki.RoleForwarder), g.cluster.ReportFailedPath, environment.Logger)
	g.cluster.forwarders, endpoint.slots.getGatewayURLs = g.forwarders, g.cluster.GetGatewayURLs
	onPanic := panics.NewHandler(environment.Logger, environment.Metrics)
	g.registry = newRegistry(&meeting.Services{
		System:               system.Real{},
		GatewayName:          environment.Name,
		RosterOptions:        roster.Options{MemberTimeout: environment.Config.Gateway.MemberTimeout, ReadClockOffset: g.cluster.leaderClocks.readOffset},
		Rosters:              rosters,
		Forwarders:           g.forwarders,
		Leader:               g.leader,
		Cluster:              g.cluster,
		Observer:             g.metrics,
		Logger:               environment.Logger,
		OnPanic:              onPanic,
		PromptMessages:       meeting.NewPromptMessageLimiter(),
		ChatBudget:           meeting.NewChatBudget(),
		InputLimiter:         &meeting.InputLimiter{},
		RetryPacer:           meeting.NewRetryPacer(runtime.GOMAXPROCS(0)),
		GetHeartbeatInterval: endpoint.hub.GetHeartbeatInterval,
		CheckRevocation:      g.revocations.CheckSessionToken,
		ReadAssignment:       g.cluster.readStoredAssignment,
		ReadLeaderUnixMs:     g.cluster.readLeaderUnixMs,
		ReadClock:            clock.ReadBootTime,
		IsZonePartitioned:    func() bool { return g.cluster.membership.IsZonePartitioned() },
		MayBePartitioned:     g.mayBePartitioned,
	})
	g.router = &router{
		gatewayName: environment.Name,
		keyring:     keyring,
		onPanic:     onPanic,
		cluster:     g.cluster,
		registry:    g.registry,
		resolver:    newResolver(g.leader, g.cluster.SelectShard),
		proxies:     proxy.NewPool(environment.Name, newDialer(environment, pki.RoleGateway), g.cluster.ReportFailedPath, environment.Logger),
	}
	endpoint.router, g.router.checkRevocation = g.router, g.revocations.CheckMeetingToken
	endpoint.isLeaderAbsent = g.isLeaderAbsent
	g.service = &service{router: g.router}
	g.metrics.addGauge("connections", "Open WebSockets.", g.endpoint.hub.GetCount)
	g.metrics.addGauge("meetings", "Owned meetings.", g.registry.getCount)
	return g
}

func newDialer(environment *node.Environment, serverRole pki.Role) func(string) (*grpc.ClientConn, error) {
	return func(address string) (*grpc.ClientConn, error) { return environment.Network.Dial(address, serverRole) }
}

func (g *gateway) serve(ctx context.Context, clientListener, controlListener net.Listener) error {
	// The lease and the watch must outlive the drain.
	workContext, stopWork := context.WithCancelCause(context.WithoutCancel(ctx))
	g.cluster.membership = membership.New(g.environment, membership.Options{
		Registration: &clusterpb.RegisterNodeRequest{Node: &clusterpb.Node{
			Role:           clusterpb.NodeRole_NODE_ROLE_GATEWAY,
			Name:           g.environment.Name,
			Zone:           g.environment.Zone,
			ControlAddress: controlListener.Addr().String(),
			PublicUrl:      g.options.PublicURL,
		}},
		CollectLoad: g.collectLoad,
		OnEvent:     func(event membership.Event) { g.handleMembershipEvent(workContext, event) },
	})
	controlServer := g.environment.Network.NewServer(pki.RoleGateway, pki.RoleOperator, pki.RoleGlobalController)
	clusterpb.RegisterGatewayServer(controlServer, g.service)
	clusterpb.RegisterGatewayPathsServer(controlServer, clusternet.GatewayPathsServer{Network: g.environment.Network})
	providers := providerexchange.NewMonitor(g.environment)
	defer providers.Close()
	publicServer := newPublicServer(g.newHandler(providers), g.environment.Logger, g.metrics.httpErrors, g.endpoint.slots.limits.maxQueueLength/2)

	g.workers.Go(func() { stopWork(g.cluster.membership.Run(workContext)) })
	g.workers.Go(func() { stopWork(controlServer.Serve(controlListener)) })
	g.workers.Go(func() { stopWork(publicServer.Serve(clientListener)) })
	g.workers.Go(func() { stopWork(g.revocations.Follow(workContext, g.store)) })
	g.workers.Go(func() { stopWork(g.schools.Follow(workContext, g.store, g.environment.Logger)) })
	g.workers.Go(func() { g.nonces.RunDeletions(workContext) })
	g.workers.Go(func() { g.revocations.RepairFromAudit(workContext, g.admin) })
	g.workers.Go(func() { g.endpoint.hub.Run(workContext) })
	g.workers.Go(func() { g.probeStore(workContext) })
	g.workers.Go(func() { g.reportStoreIsolation(workContext) })
	g.workers.Go(func() { g.runMaintenance(workContext) })
	g.workers.Go(func() { g.followLessonsWithoutLeader(workContext) })

	var failure error
	select {
	case <-ctx.Done():
		g.drain()
	case <-workContext.Done():
		failure = context.Cause(workContext)
	}
	stopWork(nil)
	controlServer.Stop()
	failure = errors.Join(failure, publicServer.Close())
	g.workers.Wait()
	g.registry.setIncarnation(0)
	g.router.proxies.RetainLinks(nil)
	g.forwarders.Close()
	return failure
}

func (g *gateway) newHandler(providers *providerexchange.Monitor) http.Handler {
	mux := http.NewServeMux()
	mux.Handle(signaling.Path, g.endpoint)
	mux.Handle(httpapi.PathPrefix, httpapi.NewHandler(httpapi.Services{
		GetCluster: g.environment.GetCluster, Keyring: g.router.keyring, CheckRevocation: g.revocations.CheckToken, PublicURL: g.options.PublicURL,
		CheckRevocationQuota: g.revocations.CheckQuota, Admin: g.admin, Providers: providers, Logger: g.environment.Logger,
	}))
	downloads := httpapi.NewTeacherDownloadHandler(g.admin, g.router.verifyToken)
	for _, path := range []string{httpapi.TeacherAttendancePath, httpapi.TeacherPollsPath, httpapi.TeacherCaptionsPath} {
		mux.Handle("GET "+path, downloads)
		mux.Handle("OPTIONS "+path, downloads)
	}
	mux.HandleFunc("POST /check-token", func(writer http.ResponseWriter, request *http.Request) {
		gatewayURLs, _ := g.cluster.GetGatewayURLs()
		g.router.checkToken(writer, request, gatewayURLs)
	})
	mux.Handle(connectiontest.Pattern, connectiontest.NewHandler(connectiontest.Services{
		Keyring: g.router.keyring, VerifyToken: g.router.verifyToken, ListGatewayURLs: func() []string { return append(g.cluster.listAllGatewayURLs(), g.options.PublicURL) },
		Directory: clusterpb.NewMediaDirectoryClient(g.environment.GlobalLeader), TURNServers: g.environment.Config.TURN.Servers,
	}))
	mux.Handle(playback.Pattern, playback.NewHandler(g.admin, g.router.keyring, g.revocations.CheckMeetingToken, g.environment.Logger))
	platforms := &platform.Services{
		TokenIssuer: admin.TokenIssuer{Client: g.admin, GetCluster: g.environment.GetCluster, Keyring: g.router.keyring},
		Schools:     &g.schools, CheckRevocation: g.revocations.CheckToken,
	}
	mux.Handle(bigbluebutton.Pattern, bigbluebutton.NewHandler(platforms))
	mux.Handle(lti.Pattern, lti.NewHandler(platforms, g.nonces))
	mux.HandleFunc("GET "+web.JoinPath, g.router.serveRedirectLink)
	mux.Handle("/", web.NewHandler())
	return mux
}
