// Package demo fills a development meeting with participants whose video a browser can decode.
package demo

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/client"
	"github.com/galewood-learning/galemeet/internal/auth"
)

const (
	classmateCount = 4
	frameRate      = 30
	rtpClockRate   = 90000
	tokenLifetime  = 24 * time.Hour
)

// encodedTestPattern is the output of web/tools/record_test_pattern.js: VP9 L3T1 pictures at
// 1280x720, each a list of frames. Only the first picture is a keyframe.
//
//go:embed test_pattern.json
var encodedTestPattern []byte

// RunClassmates publishes a test pattern from several students until ctx ends.
func RunClassmates(ctx context.Context, keyring *auth.Keyring, gatewayURLs []string, meetingID string) error {
	var pictures [][][]byte
	if err := json.Unmarshal(encodedTestPattern, &pictures); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for index := range classmateCount {
		group.Go(func() error {
			token, err := keyring.IssueToken(auth.Claims{
				ParticipantID: fmt.Sprintf("pattern-%d", index+1),
				MeetingID:     meetingID,
				Role:          signaling.RoleStudent,
				Name:          fmt.Sprintf("Pattern %d", index+1),
				ExpiresAt:     time.Now().Add(tokenLifetime),
			})
			if err != nil {
				return err
			}
			camera := signaling.MemberState{Camera: true}
			session, err := client.Join(ctx, client.Config{GatewayURLs: gatewayURLs, Token: token, Senders: camera, State: camera}, nil)
			if err != nil {
				return fmt.Errorf("join the demo meeting: %w", err)
			}
			defer session.Close()
			publishPictures(ctx, session, pictures)
			return nil
		})
	}
	if err := group.Wait(); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// publishPictures loops over pictures. A keyframe request or a change of the layer count restarts the loop.
func publishPictures(ctx context.Context, session *client.Client, pictures [][][]byte) {
	ticker := time.NewTicker(time.Second / frameRate)
	defer ticker.Stop()
	startTime, index, layerCount := time.Now(), 0, 0
	for ; ctx.Err() == nil; <-ticker.C {
		target := session.GetEncoderTarget(signaling.SourceCamera)
		if !target.Connected || target.LayerCount == 0 {
			continue
		}
		if target.KeyframeRequired || target.KeyframeRequested || target.LayerCount != layerCount || index == len(pictures) {
			index, layerCount = 0, target.LayerCount
		}
		// The next target reports a failure, as a required keyframe or a closed transport.
		_ = session.PublishPicture(signaling.SourceCamera, &client.Picture{
			Frames:    pictures[index][:layerCount],
			Timestamp: uint32(time.Since(startTime).Milliseconds() * rtpClockRate / 1000),
			Keyframe:  index == 0,
			Width:     1280,
			Height:    720,
		})
		index++
	}
}
