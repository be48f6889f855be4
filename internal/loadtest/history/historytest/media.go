package historytest

import (
	"math"
	"slices"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/history"
	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

// synthesizeMedia lets all cameras capture on one clock, with a keyframe at every half second of a
// 30 fps stream. Viewers change their tiles and layers only at those keyframes.
func synthesizeMedia(meeting *history.Meeting, media scenario.Media) {
	var end time.Duration
	for _, session := range meeting.Sessions {
		end = max(end, session.End)
	}
	layers := map[*history.Session]map[history.SessionID]int{}
	for tick := 0; ; tick++ {
		at := time.Duration(float64(tick) * float64(time.Second) / media.FrameRate).Round(time.Microsecond)
		if at >= end {
			break
		}
		isKeyframe := tick%KeyframeInterval == 0
		for _, session := range meeting.Sessions {
			if isPublishing(session.Session, at) {
				session.SentPictures = append(session.SentPictures, history.SentPicture{
					Number: uint32(len(session.SentPictures)), CapturedAt: at, IsKeyframe: isKeyframe, LayerCount: uint8(len(media.CumulativeLayerKbps)),
					BaseBytes: getPictureBytes(media, 0),
				})
				session.SentBytes.MediaBytes += int64(getPictureBytes(media, len(media.CumulativeLayerKbps)-1))
			}
		}
		for _, viewer := range meeting.Sessions {
			if !viewer.Contains(at) || at < viewer.Start+RequestDuration {
				continue
			}
			if isKeyframe {
				layers[viewer] = subscribe(viewer, at, media)
			}
			for id, layer := range layers[viewer] {
				if source := meeting.FindSession(id); isPublishing(source.Session, at) {
					deliverPicture(viewer, source, layer, media)
				} else {
					delete(layers[viewer], id)
				}
			}
		}
	}
}

func isPublishing(session *scenario.Session, at time.Duration) bool {
	return session.Contains(at) && at >= session.Start+RequestDuration && session.Participant.Camera.Contains(at)
}

// subscribe records the viewer's tiles and returns the layer of each one that fits 90% of its link.
func subscribe(viewer *history.Session, at time.Duration, media scenario.Media) map[history.SessionID]int {
	participant := viewer.Participant
	tiles := participant.SelectTiles(at, nil, func(session *scenario.Session) bool { return isPublishing(session, at) })
	capacityKbps := participant.GetLink(at).DownlinkKbps
	if participant.UsesSharedLink() {
		capacityKbps = min(capacityKbps, participant.Provider.KbpsPerActiveMember.Interpolate(at))
	}
	budgetKbps, baseKbps := 0.9*capacityKbps, media.GetVideoIPKbps(0)
	if participant.Meeting.GetSpeaker(at) != participant {
		budgetKbps -= media.GetAudioIPKbps()
	}
	layers, subscription, status := map[history.SessionID]int{}, history.Subscription{At: at}, history.Suspension{At: at + PictureDelay}
	for _, tile := range tiles {
		subscription.Tiles = append(subscription.Tiles, history.Tile{Source: tile.Source.ID, MaxLayer: tile.MaxLayer})
		if budgetKbps >= baseKbps {
			layers[tile.Source.ID], budgetKbps = 0, budgetKbps-baseKbps
		} else {
			status.Sources = append(status.Sources, tile.Source.ID)
		}
	}
	for layer := 1; len(layers) > 0 && layer <= tiles[0].MaxLayer && media.GetVideoIPKbps(layer)-baseKbps <= budgetKbps; layer++ {
		layers[tiles[0].Source.ID] = layer
	}
	if last := len(viewer.Subscriptions) - 1; last < 0 || !slices.Equal(viewer.Subscriptions[last].Tiles, subscription.Tiles) {
		viewer.Subscriptions = append(viewer.Subscriptions, subscription)
	}
	if last := len(viewer.Suspensions) - 1; last < 0 || !slices.Equal(viewer.Suspensions[last].Sources, status.Sources) {
		viewer.Suspensions = append(viewer.Suspensions, status)
	}
	return layers
}

// deliverPicture gives the viewer the source's latest picture, and records a run of packets per keyframe.
func deliverPicture(viewer, source *history.Session, layer int, media scenario.Media) {
	sent := source.SentPictures[len(source.SentPictures)-1]
	at := sent.CapturedAt + PictureDelay
	viewer.Pictures[source.ID] = append(viewer.Pictures[source.ID], history.ReceivedPicture{
		CompletedAt: at, Number: sent.Number, TopLayer: uint8(layer), PacketCount: uint16((layer + 1) * (layer + 2) / 2),
		PayloadBytes: getPictureBytes(media, layer),
	})
	viewer.ReceivedBytes.MediaBytes += int64(getPictureBytes(media, layer))
	if sent.IsKeyframe {
		period := scenario.Interval{Start: sent.CapturedAt, End: sent.CapturedAt + (KeyframeInterval-1)*media.GetFrameInterval()}
		viewer.SentLayers = append(viewer.SentLayers, history.SentLayer{Interval: period, Source: source.ID, Layer: uint8(layer)})
		stream := history.Stream{Source: source.ID}
		run := history.SequenceRun{FirstSequence: uint64(sent.Number) * 100, LastSequence: uint64(sent.Number)*100 + 5, PacketCount: 6}
		viewer.DeliveredRuns = append(viewer.DeliveredRuns, history.DeliveredRun{Stream: stream, At: at, SequenceRun: run})
		viewer.WireRuns = append(viewer.WireRuns, history.WireRun{Stream: stream, TransportID: 1, At: at, SequenceRun: run, LatestCapture: sent.CapturedAt, LastAcceptedAt: at})
	}
}

func getPictureBytes(media scenario.Media, layer int) uint32 {
	return uint32(math.Ceil(media.CumulativeLayerKbps[layer] * 1000 / 8 / media.FrameRate))
}

// synthesizeAudio gives every other member each frame of the scheduled speaker.
func synthesizeAudio(meeting *history.Meeting, duration time.Duration) {
	for at := time.Duration(0); at < duration; at += scenario.AudioFrameInterval {
		speaker := meeting.GetSpeaker(at).FindSession(at)
		for _, viewer := range meeting.Sessions {
			if speaker != nil && speaker != viewer.Session && viewer.Contains(at) {
				viewer.Audio[speaker.ID] = append(viewer.Audio[speaker.ID], history.AudioFrame{CapturedAt: at, ArrivedAt: at + PictureDelay})
			}
		}
	}
}

// synthesizeScreen gives every member but the host each picture of the shared screen.
func synthesizeScreen(meeting *history.Meeting, frameInterval time.Duration) {
	for _, share := range meeting.Screen {
		for at := share.Start; at < share.End; at += frameInterval {
			for _, viewer := range meeting.Sessions {
				if viewer.Contains(at) && viewer.Participant.IsWatchingScreen(at) {
					viewer.ScreenPictures = append(viewer.ScreenPictures, history.ScreenPicture{CapturedAt: at, CompletedAt: at + PictureDelay})
				}
			}
		}
	}
}
