package client_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
)

// A publisher asks before each picture what its encoder should produce.
func ExampleClient_PublishPicture() {
	camera := signaling.MemberState{Camera: true}
	session, err := client.Join(context.Background(), client.Config{
		GatewayURLs: []string{os.Getenv("GALEMEET_GATEWAY")},
		Token:       os.Getenv("GALEMEET_TOKEN"),
		Senders:     camera,
		State:       camera,
	}, nil)
	if err != nil {
		log.Fatal(err)
	}
	defer session.Close()

	ticker := time.NewTicker(time.Second / 30)
	defer ticker.Stop()
	for index := range uint32(300) {
		<-ticker.C
		target := session.GetEncoderTarget(signaling.SourceCamera)
		if !target.Connected {
			continue
		}
		picture := client.Picture{
			Timestamp: index * 90000 / 30,
			Keyframe:  target.KeyframeRequired || target.KeyframeRequested,
			Width:     1280,
			Height:    720,
		}
		for layer := range target.LayerCount {
			// A VP9 encoder in mode L3T1 supplies these frames.
			picture.Frames = append(picture.Frames, fmt.Appendf(nil, "picture %d, layer %d", index, layer))
		}
		if err := session.PublishPicture(signaling.SourceCamera, &picture); err != nil {
			log.Print(err)
		}
	}
}
