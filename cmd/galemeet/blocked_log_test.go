package main

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster/clustertest"
	"github.com/galewood-learning/galemeet/internal/node/nodetest"
)

func TestNodeServesWhileItsLogPipeIsFull(t *testing.T) {
	binary, cluster := clustertest.BuildBinary(t), nodetest.NewCluster(t, 3, "north")
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	for _, writeBytes := range []int{1 << 22, 1} {
		require.NoError(t, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		for err = nil; err == nil; {
			_, err = writer.Write(make([]byte, writeBytes))
		}
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	}

	controller := cluster.Zones[0].Controllers[0]
	process := exec.CommandContext(t.Context(), binary, "zone-controller", "--name", controller.Name, "--config", filepath.Join(cluster.Directory, config.FileName))
	process.Stderr = writer
	require.NoError(t, process.Start())
	defer func() { _, _ = process.Process.Kill(), process.Wait() }()
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", controller.Address)
		require.NoError(collector, err)
		require.NoError(collector, connection.Close())
	}, 30*time.Second, 20*time.Millisecond, "the node logs its start before it listens")
}
