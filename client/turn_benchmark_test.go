package client_test

import (
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
	"github.com/galewood-learning/galemeet/internal/config"
	"github.com/galewood-learning/galemeet/internal/localcluster"
	"github.com/galewood-learning/galemeet/internal/pki"
)

var (
	relayedViewerCount = flag.Int("turn.viewers", 100, "relayed viewers of BenchmarkTURNServer")
	turnServerCPU      = flag.Int("turn.cpu", -1, "the CPU of the TURN server (default: that of the other control processes)")
)

// BenchmarkTURNServer relays 720p, four thumbnails and a microphone to each viewer over TLS. Use -benchtime 20x: an iteration is a second.
func BenchmarkTURNServer(b *testing.B) {
	const publisherCount, frameRate = 5, 30
	c := startClusterWithOptions(b, localcluster.Options{
		Zones:     []localcluster.Zone{{Name: "north", ForwarderCount: 1, GatewayCount: 1, TURNCount: 1}},
		Configure: func(c *config.Cluster) { c.Lease.NodeDuration = 2 * time.Second },
	})
	server := c.SelectRole(pki.RoleTURN)[0]
	if *turnServerCPU >= 0 {
		server.Kill()
		server.CPUs = []int{*turnServerCPU}
		require.NoError(b, server.Start())
		require.NoError(b, server.WaitUntilReady(b.Context()))
	}
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.RootCAs}}
	var goroutines sync.WaitGroup
	var pictureCount, receivedBytes atomic.Int64
	b.Cleanup(func() { goroutines.Wait(); transport.CloseIdleConnections() })
	joinMeeting := func(id string, sessionConfig client.Config) *client.Client {
		token, err := c.keyring.IssueToken(auth.Claims{ParticipantID: id, MeetingID: "class", Role: signaling.RoleStudent, ExpiresAt: time.Now().Add(time.Hour)})
		require.NoError(b, err)
		sessionConfig.GatewayURLs, sessionConfig.Token = c.GetGatewayURLs(""), token
		ctx, cancel := context.WithTimeout(b.Context(), stepTimeout)
		defer cancel()
		member, err := client.Join(ctx, sessionConfig, &http.Client{Transport: transport})
		require.NoError(b, err)
		goroutines.Go(func() {
			defer member.Close()
			for event, err := member.ReadEvent(b.Context()); err == nil; event, err = member.ReadEvent(b.Context()) {
				if picture, isPicture := event.(client.PictureEvent); isPicture {
					pictureCount.Add(1)
					for _, frame := range picture.Frames {
						receivedBytes.Add(int64(len(frame)))
					}
				}
			}
		})
		return member
	}
	repeatTask := func(interval time.Duration, task func(number uint32)) {
		goroutines.Go(func() {
			ticker := time.NewTicker(interval)
			defer ticker.Stop()
			for number := uint32(1); b.Context().Err() == nil; number++ {
				task(number)
				<-ticker.C
			}
		})
	}
	// The layers add up to 150, 500 and 1,200 kbps.
	frames, subscriptions := [][]byte{make([]byte, 625), make([]byte, 1458), make([]byte, 2917)}, []client.Subscription{}
	for index := range publisherCount {
		sources := signaling.MemberState{Camera: true, Microphone: index == 0}
		publisher, layerCount := joinMeeting(fmt.Sprint("publisher", index), client.Config{Senders: sources, State: sources}), 0
		subscriptions = append(subscriptions, client.Subscription{SourceID: signaling.MakeSourceID(publisher.GetMemberIndex(), signaling.SourceCamera)})
		time.Sleep(time.Second / frameRate / publisherCount)
		repeatTask(time.Second/frameRate, func(number uint32) {
			target := publisher.GetEncoderTarget(signaling.SourceCamera)
			isKeyframe := target.KeyframeRequired || target.KeyframeRequested || target.LayerCount != layerCount
			if publisher.PublishPicture(signaling.SourceCamera, &client.Picture{Frames: frames[:target.LayerCount], Timestamp: 3000 * number, Keyframe: isKeyframe, Width: 1280, Height: 720}) == nil {
				layerCount = target.LayerCount
			}
		})
		if sources.Microphone {
			repeatTask(20*time.Millisecond, func(number uint32) {
				_ = publisher.PublishAudio(client.AudioFrame{Data: make([]byte, 80), Timestamp: 960 * number, Level: 20})
			})
		}
	}
	subscriptions[0].MaxLayer = 2
	for index := range *relayedViewerCount {
		viewer := joinMeeting(fmt.Sprint("viewer", index), client.Config{SlotLayers: []uint32{2, 0, 0, 0, 0}, AudioSlotCount: 3, RequireTURN: true})
		require.NoError(b, viewer.Subscribe(subscriptions))
	}
	time.Sleep(8 * time.Second)

	initialUsage, initialPictureCount, initialBytes := server.ReadUsage(), pictureCount.Load(), receivedBytes.Load()
	for b.Loop() {
		time.Sleep(time.Second)
	}
	usage, viewerSeconds := server.ReadUsage(), float64(*relayedViewerCount)*b.Elapsed().Seconds()
	b.ReportMetric(viewerSeconds/(usage.CPUTime-initialUsage.CPUTime).Seconds(), "viewers/core")
	b.ReportMetric(100*float64(pictureCount.Load()-initialPictureCount)/viewerSeconds/publisherCount/frameRate, "%pictures")
	b.ReportMetric(8*float64(receivedBytes.Load()-initialBytes)/viewerSeconds/1000, "video-kbps/viewer")
	b.ReportMetric(float64(usage.ResidentBytes)/1e6, "resident-MB")
}
