// Command watch joins a meeting, watches up to four cameras and prints each keyframe that it receives.
//
//	GALEMEET_TOKEN=... go run ./client/examples/watch GATEWAY_URL
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
)

const (
	joinTimeout  = 10 * time.Second
	leaveTimeout = 3 * time.Second
)

var slotLayers = []uint32{2, 0, 0, 0}

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: GALEMEET_TOKEN=... watch GATEWAY_URL")
		os.Exit(2)
	}
	if err := watchMeeting(os.Args[1], os.Getenv("GALEMEET_TOKEN")); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func watchMeeting(gatewayURL, token string) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	config := client.Config{GatewayURLs: []string{gatewayURL}, Token: token, SlotLayers: slotLayers, JoinTimeout: joinTimeout}
	session, err := client.Join(ctx, config, nil)
	if err != nil {
		return err
	}
	defer session.Close()
	if err := printEvents(ctx, session); !errors.Is(err, context.Canceled) {
		return err
	}
	leaveContext, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	return session.Leave(leaveContext)
}

func printEvents(ctx context.Context, session *client.Client) error {
	for {
		event, err := session.ReadEvent(ctx)
		switch event := event.(type) {
		case client.RosterEvent:
			err = session.Subscribe(selectCameras(session.GetRoster().Members))
		case client.PictureEvent:
			if event.Keyframe {
				fmt.Printf("member %d: keyframe with %d layers\n", event.SourceID.GetMemberIndex(), len(event.Frames))
			}
		}
		if err != nil {
			return err
		}
	}
}

func selectCameras(members []signaling.Member) (subscriptions []client.Subscription) {
	for _, member := range members {
		if index := len(subscriptions); member.Camera && index < len(slotLayers) {
			source := signaling.MakeSourceID(member.Index, signaling.SourceCamera)
			subscriptions = append(subscriptions, client.Subscription{SourceID: source, MaxLayer: uint8(slotLayers[index])})
		}
	}
	return subscriptions
}
