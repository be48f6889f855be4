package store

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/galewood-learning/galemeet/internal/store/commitqueue"
)

const (
	// DefaultElectionTimeout gives a new leader in under a second. A shorter one
	// risks elections during disk stalls; it must exceed 5 inter-zone round trips.
	DefaultElectionTimeout = 500 * time.Millisecond
	// heartbeatsPerElectionTimeout is etcd's recommended ratio.
	heartbeatsPerElectionTimeout = 10
	// The log makes a write durable. A commit of the database blocks all writes and reads for two calls of fsync, so etcd's
	// interval of 100 ms leaves a slow disk little time for anything else. databaseCommitWriteCount is 100 ms of a saturated
	// store, and bounds the buffer that reads copy.
	databaseCommitInterval   = 5 * time.Second
	databaseCommitWriteCount = 3000
	// DefaultClusterToken is the default of MemberOptions.ClusterToken. It differs between formats, and so
	// does the cluster ID: a binary of another format can neither start on this one's log nor exchange Raft messages with it.
	DefaultClusterToken = "galemeet-" + string('0'+EncodingFormat)
	// QuotaBytes is the largest database that etcd recommends. Alerts watch it, and etcd does not enforce it:
	// etcd would refuse every write, also those of a leader's takeover and of a join (journal/event-storage.md).
	QuotaBytes = 8 << 30
	// A compaction reads every record, and blocks commits during each batch. Attendance records have about 7 KB,
	// so the batch and the pause after it are a quarter of etcd's defaults.
	compactionBatchKeyCount, compactionPause = 250, 2500 * time.Microsecond

	// MaxTransactionOperationCount allows one transaction to rewrite the largest roster.
	MaxTransactionOperationCount = 8192
	maxTransactionBytes          = 4 << 20
	// maxRequestBytes fits a full group followed by the largest transaction.
	maxRequestBytes = 8 << 20
)

// StartMode says what a member does if its data directory is empty.
type StartMode int

const (
	// StartModeRestart refuses an empty data directory.
	StartModeRestart StartMode = iota
	// StartModeBootstrap creates a new store together with all peers.
	StartModeBootstrap
	// StartModeJoin joins a running store to which this member was added.
	StartModeJoin
)

// Peer identifies one member to the others.
type Peer struct {
	Name string
	// Address is the host:port for Raft traffic.
	Address string
}

// TLSFiles names the PEM files with which a member authenticates itself, its
// peers and its clients.
type TLSFiles struct {
	CertificateFile string
	KeyFile         string
	AuthorityFile   string
	// ServerName, if set, is the name that peers' certificates must carry in place
	// of their addresses.
	ServerName string
	// PeerNames and ClientNames, if set, are the common names that may replicate and send requests.
	PeerNames, ClientNames []string
}

// MemberOptions configures StartMember. Zero values select the defaults.
type MemberOptions struct {
	Name          string
	GroupName     GroupName
	DataDirectory string
	// ClientAddress is the host:port on which the member accepts clients.
	ClientAddress string
	// Peers lists all members, including this one.
	Peers []Peer
	// PeerListenAddress overrides this member's address in Peers for listening.
	PeerListenAddress string
	// ClusterToken distinguishes stores that were bootstrapped with equal Peers.
	ClusterToken string
	// TLS requires certificates from peers and clients. Nil serves in clear text.
	TLS             *TLSFiles
	Mode            StartMode
	ElectionTimeout time.Duration
	// RequestTimeout applies to the client that Member.GetClient returns.
	RequestTimeout time.Duration
	// Logger receives etcd's errors, and its warnings at debug level.
	Logger *slog.Logger
	// BuildSnapshot supplies the database of each Raft snapshot that the member sends. Nil sends its own file.
	BuildSnapshot SnapshotBuilder
}

// GetURL returns the URL under which etcd knows address.
func (o *MemberOptions) GetURL(address string) url.URL {
	if o.TLS == nil {
		return url.URL{Scheme: "http", Host: address}
	}
	return url.URL{Scheme: "https", Host: address}
}

func newEtcdConfig(options MemberOptions) (*embed.Config, error) {
	config := embed.NewConfig()
	config.Name, config.Dir = options.Name, options.DataDirectory
	if err := setAddresses(config, &options); err != nil {
		return nil, err
	}
	config.InitialClusterToken = cmp.Or(options.ClusterToken, DefaultClusterToken)
	config.ClusterState = embed.ClusterStateFlagExisting
	if options.Mode == StartModeBootstrap {
		config.ClusterState = embed.ClusterStateFlagNew
	}
	if files := options.TLS; files != nil {
		config.ClientTLSInfo = transport.TLSInfo{
			CertFile: files.CertificateFile, KeyFile: files.KeyFile, TrustedCAFile: files.AuthorityFile,
			ClientCertAuth: true, ServerName: files.ServerName,
			// The authority vouches for a peer; its source address may differ from its listening address.
			SkipClientSANVerify: true,
		}
		config.PeerTLSInfo = config.ClientTLSInfo
		config.PeerTLSInfo.AllowedCNs, config.ClientTLSInfo.AllowedCNs = files.PeerNames, files.ClientNames
		config.TlsMinVersion = "TLS1.3"
	}
	config.ElectionMs = uint(cmp.Or(options.ElectionTimeout, DefaultElectionTimeout).Milliseconds())
	config.TickMs = config.ElectionMs / heartbeatsPerElectionTimeout
	// etcd subtracts a group's operation count from the limit of each nested transaction.
	config.MaxTxnOps = MaxTransactionOperationCount + commitqueue.MaxGroupOperationCount + groupOverheadOperationCount
	config.MaxRequestBytes = maxRequestBytes
	config.QuotaBackendBytes = -1 // See QuotaBytes.
	// Package checkpoint decides when to compact the database and to delete log segments.
	config.MaxWalFiles = 0
	config.CompactionBatchLimit, config.CompactionSleepInterval = compactionBatchKeyCount, compactionPause
	config.BackendBatchInterval, config.BackendBatchLimit = databaseCommitInterval, databaseCommitWriteCount
	// etcd would refuse a learner while one of three members is down. The global leader probes the members instead.
	config.StrictReconfigCheck = false
	config.WatchProgressNotifyInterval = watchProgressInterval
	// etcd would format every slow request for a warning that is not logged, just when it is overloaded.
	config.WarningUnaryRequestDuration, config.WarningApplyDuration = time.Hour, time.Hour
	config.EnableGRPCGateway = false
	config.SocketOpts.ReuseAddress = true
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(newEtcdLogger(options.Logger))
	return config, nil
}

func setAddresses(config *embed.Config, options *MemberOptions) error {
	var ownAddress string
	var initialCluster []string
	for _, peer := range options.Peers {
		peerURL := options.GetURL(peer.Address)
		initialCluster = append(initialCluster, peer.Name+"="+peerURL.String())
		if peer.Name == options.Name {
			ownAddress = peer.Address
		}
	}
	if ownAddress == "" {
		return fmt.Errorf("store member %q is not among the peers %v", options.Name, options.Peers)
	}
	config.InitialCluster = strings.Join(initialCluster, ",")
	config.AdvertisePeerUrls = []url.URL{options.GetURL(ownAddress)}
	config.ListenPeerUrls = []url.URL{options.GetURL(cmp.Or(options.PeerListenAddress, ownAddress))}
	config.AdvertiseClientUrls = []url.URL{options.GetURL(options.ClientAddress)}
	config.ListenClientUrls = config.AdvertiseClientUrls
	if options.TLS != nil {
		// Nothing uses this listener. Without it, etcd serves gRPC through net/http, with three writes per response.
		config.ListenClientHttpUrls = []url.URL{options.GetURL("127.0.0.1:0")}
	}
	return nil
}
