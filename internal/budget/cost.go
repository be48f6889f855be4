package budget

import (
	"time"

	"github.com/galewood-learning/galemeet/internal/media/allocation"
)

// The CPU time of each kind of work on the reference core. journal/cpu-budget.md has the measurements.
const (
	// viewerCPUTime covers the messages of one viewer for one second, without their datagrams.
	viewerCPUTime           = 130 * time.Microsecond
	sentDatagramCPUTime     = 2050 * time.Nanosecond
	receivedDatagramCPUTime = 2550 * time.Nanosecond
	relayByteCPUTime        = 10 * time.Nanosecond
	// minHandshakeCPUTime is a whole join on a fast core. With more, a join storm would make the core look faster than it is.
	minHandshakeCPUTime = 1200 * time.Microsecond
)

// The nominal rates of a member. A class rarely has more than one speaker for long.
const (
	audioKbps         = 62
	audioDatagramRate = 50
	// joinedAudioDatagramRate is what a viewer gets: the frames of one service share a datagram.
	joinedAudioDatagramRate = 30
	// feedbackDatagramRate is a viewer's transport-wide feedback. Each tile adds one receiver report.
	feedbackDatagramRate  = 17
	thumbnailDatagramRate = 30
	// SpeakerCount publishers of a meeting send every layer: the speaker, and the one whom the speaker watches.
	SpeakerCount = 2
)

// layerDatagramRates holds the datagrams per second of a video source up to each layer.
var layerDatagramRates = [allocation.LayerCount]int64{thumbnailDatagramRate, 3 * thumbnailDatagramRate, 6 * thumbnailDatagramRate}

// Work counts what a forwarder has delivered, or must deliver in each second.
type Work struct {
	// ViewerTime is the sum of the times for which transports were connected.
	ViewerTime                       time.Duration
	SentDatagrams, ReceivedDatagrams int64
	RelayBytes, Handshakes           int64
}

// ComputeCPUTime returns the time that the reference core needs for the work.
func (w Work) ComputeCPUTime() time.Duration {
	// A transport that gets less than audio and one base layer is not served all the time.
	viewerSeconds := min(w.ViewerTime.Seconds(), float64(w.SentDatagrams)/(joinedAudioDatagramRate+thumbnailDatagramRate))
	return time.Duration(viewerSeconds*float64(viewerCPUTime)) +
		time.Duration(w.SentDatagrams)*sentDatagramCPUTime + time.Duration(w.ReceivedDatagrams)*receivedDatagramCPUTime +
		time.Duration(w.RelayBytes)*relayByteCPUTime + time.Duration(w.Handshakes)*minHandshakeCPUTime
}

// Resources is a rate of use.
type Resources struct {
	// CPUTime is the reference core's time per second.
	CPUTime time.Duration
	// Kbps is IP egress.
	Kbps int64
}

// Cost is what a forwarder reserves. Every tile counts, whether or not its camera is on.
type Cost struct {
	// Base covers audio and base layers, which are never shed, with every camera on. Full is the expected cost of all layers.
	Base, Full Resources
}

// Add returns the sum of both costs.
func (c Cost) Add(other Cost) Cost { return c.addMultiple(other, 1) }

// Subtract returns c without other.
func (c Cost) Subtract(other Cost) Cost { return c.addMultiple(other, -1) }

func (c Cost) addMultiple(other Cost, factor int64) Cost {
	add := func(a, b Resources) Resources {
		return Resources{a.CPUTime + time.Duration(factor)*b.CPUTime, a.Kbps + factor*b.Kbps}
	}
	return Cost{add(c.Base, other.Base), add(c.Full, other.Full)}
}

// Max returns the smallest cost that covers both.
func (c Cost) Max(other Cost) Cost {
	cover := func(a, b Resources) Resources { return Resources{max(a.CPUTime, b.CPUTime), max(a.Kbps, b.Kbps)} }
	return Cost{cover(c.Base, other.Base), cover(c.Full, other.Full)}
}

// ComputeViewerCost returns the cost of a viewer whose tiles have the top layers tileLayers, each below allocation.LayerCount.
func ComputeViewerCost(tileLayers []uint32) Cost {
	sumTiles := func(maxLayer uint32) Resources {
		work, kbps := Work{ViewerTime: time.Second, SentDatagrams: joinedAudioDatagramRate, ReceivedDatagrams: feedbackDatagramRate}, int64(audioKbps)
		for _, layer := range tileLayers {
			work.ReceivedDatagrams++
			work.SentDatagrams += layerDatagramRates[min(layer, maxLayer)]
			kbps += int64(allocation.NominalRates.CumulativeKbps[min(layer, maxLayer)])
		}
		return Resources{work.ComputeCPUTime(), kbps}
	}
	return Cost{Base: sumTiles(0), Full: sumTiles(allocation.LayerCount - 1)}
}

// Publishers describes the senders of one meeting on one forwarder.
type Publishers struct {
	// Count transports can send media, and ActiveCount of them have a source on.
	Count, ActiveCount int
	// RelayKbps is the measured rate to the meeting's other forwarders.
	RelayKbps int64
}

// ComputeFixedCost returns the part of ComputeCost that further publishers do not raise.
func (p Publishers) ComputeFixedCost() Cost {
	p.Count, p.ActiveCount = min(p.Count, SpeakerCount), min(p.ActiveCount, SpeakerCount)
	return p.ComputeCost()
}

// ComputeCost returns the cost of receiving and relaying the publishers. A loop's shedding saves nothing of
// that, so the speakers' upper layers and all relays are base cost.
func (p Publishers) ComputeCost() Cost {
	sumPublishers := func(count int) Resources {
		work := Work{ReceivedDatagrams: int64(count*thumbnailDatagramRate + min(count, 1)*audioDatagramRate), RelayBytes: p.RelayKbps * 1000 / 8}
		return Resources{work.ComputeCPUTime() + computeSpeakerCPUTime(count), p.RelayKbps}
	}
	return Cost{Base: sumPublishers(p.Count), Full: sumPublishers(p.ActiveCount)}
}
