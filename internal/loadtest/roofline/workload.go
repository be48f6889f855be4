// Package roofline computes the traffic that no forwarder on UDP sockets can avoid in a scenario.
// Its benchmark measures the CPU time of that traffic. journal/school-hour-roofline.md has the results.
package roofline

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/galewood-learning/galemeet/internal/loadtest/scenario"
)

const (
	// CyclePictureCount is the length of the cycle that a Workload repeats.
	CyclePictureCount = 60
	// usableLinkShare is the part of a link that the reference allocation, and here also its padding, may fill.
	usableLinkShare = 0.85
)

// Workload is the reference allocation of a plan at one time, without keyframes and loss.
type Workload struct {
	Media scenario.Media
	// Members is ordered by meeting.
	Members []*Member
}

// Member is one session of a Workload.
type Member struct {
	Index, MeetingIndex int
	Address             netip.Addr
	Tiles               []Tile
	Speaks, Listens     bool
	// UsableKbps is the IP rate that the downlink may carry.
	UsableKbps float64
	// PublishedLayerCount is the most layers that any viewer gets, and at least 1 while the camera is on.
	PublishedLayerCount int
	// FrameBytes has the size of each layer's frame in each picture of the cycle.
	FrameBytes [CyclePictureCount][]int
}

// Tile is the part of a camera that a viewer gets.
type Tile struct {
	Source     *Member
	LayerCount int
}

// NewWorkload returns the workload of plan at a time.
func NewWorkload(plan *scenario.Plan, at time.Duration) *Workload {
	w, members := &Workload{Media: plan.Scenario.Media}, map[*scenario.Participant]*Member{}
	for _, participant := range plan.Participants {
		if participant.FindSession(at) == nil {
			continue
		}
		speaker := participant.Meeting.GetSpeaker(at)
		hasAudio := w.Media.AudioKbps > 0 && speaker.FindSession(at) != nil
		member := &Member{
			Index: len(w.Members), MeetingIndex: participant.Meeting.Index, Address: participant.GetAddress(at),
			Speaks: hasAudio && participant == speaker, Listens: hasAudio && participant != speaker,
			UsableKbps: usableLinkShare * participant.GetLink(at).DownlinkKbps,
		}
		if participant.Camera.Contains(at) {
			member.PublishedLayerCount, member.FrameBytes = 1, w.drawFrameSizes(participant.DeriveSeed("roofline"))
		}
		members[participant], w.Members = member, append(w.Members, member)
	}
	for participant, member := range members {
		tiles := participant.SelectTiles(at, nil, func(*scenario.Session) bool { return true })
		for index, layerCount := range w.allocateLayers(tiles, member.UsableKbps-w.Media.GetAudioIPKbps(), at) {
			source := members[tiles[index].Source.Participant]
			source.PublishedLayerCount = max(source.PublishedLayerCount, layerCount)
			member.Tiles = append(member.Tiles, Tile{source, layerCount})
		}
	}
	return w
}

// allocateLayers returns the layer counts of the first tiles: base layers in order of priority, then higher ones.
func (w *Workload) allocateLayers(tiles []scenario.Tile, freeKbps float64, at time.Duration) []int {
	getKbps := w.Media.GetVideoIPKbps
	layerCounts := make([]int, min(len(tiles), int(max(freeKbps, 0)/getKbps(0))))
	freeKbps -= float64(len(layerCounts)) * getKbps(0)
	for index := range layerCounts {
		layer, uplinkKbps := tiles[index].MaxLayer, usableLinkShare*tiles[index].Source.Participant.GetLink(at).UplinkKbps
		for layer > 0 && getKbps(layer) > min(freeKbps+getKbps(0), uplinkKbps-w.Media.GetAudioIPKbps()) {
			layer--
		}
		layerCounts[index], freeKbps = layer+1, freeKbps+getKbps(0)-getKbps(layer)
	}
	return layerCounts
}

// drawFrameSizes returns log-normal sizes with the scenario's means and variation.
func (w *Workload) drawFrameSizes(seed uint64) (pictures [CyclePictureCount][]int) {
	random, variance := rand.New(rand.NewPCG(seed, 0)), math.Log1p(w.Media.FrameSizeVariation*w.Media.FrameSizeVariation)
	for index := range pictures {
		lowerKbps := 0.0
		for _, kbps := range w.Media.CumulativeLayerKbps {
			factor := math.Exp(random.NormFloat64()*math.Sqrt(variance) - variance/2)
			pictures[index], lowerKbps = append(pictures[index], int(factor*(kbps-lowerKbps)*1000/8/w.Media.FrameRate)), kbps
		}
	}
	return pictures
}
