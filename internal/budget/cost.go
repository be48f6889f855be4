package budget

import (
	"time"

	"github.com/galewood-learning/galemeet/api/signaling"
	"github.com/galewood-learning/galemeet/internal/media/allocation"
)

// The CPU time of each kind of work on the reference core. journal/cpu-budget.md has the measurements.
const (
	// viewerCPUTime covers the messages of one viewer for one second, without their datagrams.
	viewerCPUTime           = 130 * time.Microsecond
	sentDatagramCPUTime     = 2050 * time.Nanosecond
	receivedDatagramCPUTime = 2550 * time.Nanosecond
	relayByteCPUTime        = 10 * time.Nanosecond
	handshakeCPUTime        = 2 * time.Millisecond
)

// The nominal rates of a member. A class rarely has more than one speaker for long.
const (
	audioKbps         = 62
	audioDatagramRate = 50
	// joinedAudioDatagramRate is what a viewer gets: the frames of one service share a datagram.
	joinedAudioDatagramRate = 30
	feedbackDatagramRate    = 20
	thumbnailDatagramRate   = 30
	// speakerCount publishers of a meeting send every layer: the speaker, and the one whom the speaker watches.
	speakerCount = 2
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
		time.Duration(w.RelayBytes)*relayByteCPUTime + time.Duration(w.Handshakes)*handshakeCPUTime
}

// Resources is a rate of use.
type Resources struct {
	// CPUTime is the reference core's time per second.
	CPUTime time.Duration
	// Kbps is IP egress.
	Kbps int64
}

// Cost is what a forwarder reserves, with every camera on.
type Cost struct {
	// Base covers audio and base layers, which are never shed. Full also covers the enhancement layers.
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
			work.SentDatagrams += layerDatagramRates[min(layer, maxLayer)]
			kbps += int64(allocation.NominalRates.CumulativeKbps[min(layer, maxLayer)])
		}
		return Resources{work.ComputeCPUTime(), kbps}
	}
	return Cost{Base: sumTiles(0), Full: sumTiles(allocation.LayerCount - 1)}
}

// ComputePublisherCost returns the cost of receiving publisherCount publishers of one meeting, and of relaying them to
// peerCount forwarders. That is at least one page of base layers each. A relay cannot be shed, so all of relayKbps is base cost.
func ComputePublisherCost(publisherCount, peerCount int, relayKbps int64) Cost {
	relayKbps = max(relayKbps, int64(peerCount*min(publisherCount, signaling.MaxVideoSlotCount))*int64(allocation.NominalRates.CumulativeKbps[0]))
	base := Work{ReceivedDatagrams: int64(publisherCount*thumbnailDatagramRate + min(publisherCount, 1)*audioDatagramRate), RelayBytes: relayKbps * 1000 / 8}
	full := base
	full.ReceivedDatagrams += int64(min(publisherCount, speakerCount)) * (layerDatagramRates[allocation.LayerCount-1] - thumbnailDatagramRate)
	return Cost{Base: Resources{base.ComputeCPUTime(), relayKbps}, Full: Resources{full.ComputeCPUTime(), relayKbps}}
}
