package recovery_test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/pki"
	"github.com/galewood-learning/galemeet/internal/store"
)

var (
	storedKeyCount = flag.Int("restart.keys", 500_000, "keys of 400 bytes that BenchmarkRestart stores first")
	upgradeBinary  = flag.String("restart.upgrade", "", "executable to which BenchmarkRestart upgrades the store at its end")
)

// BenchmarkRestart measures the commit latency of three global controllers, and then their restarts. GALEMEET_TEST_BINARY selects any release.
func BenchmarkRestart(b *testing.B) {
	const loadDuration, groupInterval, groupKeyCount, fillKeyCount = 25 * time.Second, 10 * time.Millisecond, 50, 2000
	cluster := clustertest.Start(b, localcluster.Options{Binary: clustertest.BuildBinary(b), Zones: []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 1}}})
	secrets, err := pki.Load(cluster.SecretsDirectory, pki.RoleOperator)
	require.NoError(b, err)
	options := store.ClientOptions{TLS: secrets.NewTLSConfig(), RequestTimeout: 5 * time.Second}
	for _, controller := range cluster.Config.GlobalControllers {
		options.Addresses = append(options.Addresses, controller.StoreClientAddress)
	}
	client, err := store.NewClient(options)
	require.NoError(b, err)
	defer client.Close()
	value, writtenCount := strings.Repeat("x", 400), 0
	putKeys := func(keyCount int) {
		var puts []clientv3.Op
		for ; len(puts) < keyCount; writtenCount++ {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("benchmark/", writtenCount%*storedKeyCount), value))
		}
		require.NoError(b, client.Retry(b.Context(), func(ctx context.Context, etcd *clientv3.Client) error {
			_, err := etcd.Txn(ctx).Then(puts...).Commit()
			return err
		}))
	}
	for writtenCount < *storedKeyCount {
		putKeys(fillKeyCount)
	}
	var latenciesMs []float64
	for endTime := time.Now().Add(loadDuration); time.Now().Before(endTime); {
		startTime := time.Now()
		putKeys(groupKeyCount)
		latenciesMs = append(latenciesMs, time.Since(startTime).Seconds()*1000)
		time.Sleep(groupInterval - time.Since(startTime))
	}
	slices.Sort(latenciesMs)
	for name, percentile := range map[string]int{"p50": 50, "p99": 99, "max": 100} {
		b.ReportMetric(latenciesMs[(len(latenciesMs)-1)*percentile/100], name+"-ms")
	}
	measureRestart := func(unit string, controllers []*localcluster.Process) {
		localcluster.KillAll(controllers)
		startTime := time.Now()
		for _, controller := range controllers {
			require.NoError(b, controller.Start())
		}
		for _, controller := range controllers {
			require.NoError(b, controller.WaitUntilReady(b.Context()))
		}
		b.ReportMetric(time.Since(startTime).Seconds(), unit)
	}
	controllers := cluster.SelectRole(pki.RoleGlobalController)
	measureRestart("restart-one-s", controllers[:1])
	measureRestart("restart-all-s", controllers)
	if *upgradeBinary != "" {
		for _, controller := range controllers {
			controller.SetBinary(*upgradeBinary)
		}
		measureRestart("upgrade-s", controllers)
	}
}
