package recording

import (
	"cmp"
	"context"
	"slices"

	"github.com/galewood-learning/galemeet/internal/recording/storage"
)

// A cluster is lost if its segment is missing or truncated, or if its bytes are corrupt. The index keeps it, so it plays again once the operator restores the segment.

// listObjectSizes returns the size of each object of a recording, by name.
func listObjectSizes(ctx context.Context, objects storage.Storage, recordingID string) (map[string]int64, error) {
	listed, err := objects.ListObjects(ctx, recordingID)
	byteCountsByName := make(map[string]int64, len(listed))
	for _, object := range listed {
		byteCountsByName[object.Name] = object.ByteCount
	}
	return byteCountsByName, err
}

func (e *Extent) isStored(byteCountsByName map[string]int64) bool {
	return byteCountsByName[e.SegmentName] >= e.Offset+countBytes(e.Clusters)
}

// readExtent returns the bytes of extent, or zeros if its segment is missing or truncated, and updates m.lostClusters. It fails if the storage does.
func (m *Media) readExtent(ctx context.Context, extent *Extent) ([]byte, error) {
	content, err := m.Objects.ReadRange(ctx, m.RecordingID, extent.SegmentName, extent.Offset, countBytes(extent.Clusters))
	if err != nil {
		if byteCountsByName, listErr := listObjectSizes(ctx, m.Objects, m.RecordingID); listErr != nil || extent.isStored(byteCountsByName) {
			return nil, err
		}
		content = make([]byte, countBytes(extent.Clusters))
	}
	remainder := content
	for index := range extent.Clusters {
		cluster := &extent.Clusters[index]
		if cluster.matchesContent(remainder[:cluster.ByteCount]) {
			m.lostClusters.Delete(cluster)
		} else {
			m.lostClusters.Store(cluster, nil)
		}
		remainder = remainder[cluster.ByteCount:]
	}
	return content, nil
}

// isLost reports the result of the last readExtent that included cluster.
func (m *Media) isLost(cluster *Cluster) bool {
	_, isLost := m.lostClusters.Load(cluster)
	return isLost
}

func (m *Media) hasLostCluster(extent *Extent) bool {
	for index := range extent.Clusters {
		if m.isLost(&extent.Clusters[index]) {
			return true
		}
	}
	return false
}

// isDecodable reports whether no cluster of track is lost from the previous keyframe up to the one at extentIndex and clusterIndex.
func (m *Media) isDecodable(track *IndexedTrack, extentIndex, clusterIndex int) bool {
	for clusters := track.Extents[extentIndex].Clusters; !m.isLost(&clusters[clusterIndex]); clusterIndex-- {
		if clusters[clusterIndex].IsKeyframe || extentIndex+clusterIndex == 0 {
			return true
		}
		if clusterIndex == 0 {
			extentIndex--
			clusters = track.Extents[extentIndex].Clusters
			clusterIndex = len(clusters)
		}
	}
	return false
}

// ListGaps returns m.Gaps with a GapFreeze for each interval that a lost cluster makes unplayable. It finds a corrupt cluster only after a read of it.
func (m *Media) ListGaps(ctx context.Context) ([]Gap, error) {
	byteCountsByName, err := listObjectSizes(ctx, m.Objects, m.RecordingID)
	if err != nil {
		return nil, err
	}
	var spans []Span
	for _, track := range m.Tracks {
		needsKeyframe := false
		for _, extent := range track.Extents {
			// The operator may have restored the segment since.
			if extent.isStored(byteCountsByName) && m.hasLostCluster(&extent) {
				if _, err := m.readExtent(ctx, &extent); err != nil {
					return nil, err
				}
			}
			for index := range extent.Clusters {
				cluster := &extent.Clusters[index]
				switch isLost := m.isLost(cluster) || !extent.isStored(byteCountsByName); {
				case isLost && !needsKeyframe:
					spans, needsKeyframe = append(spans, Span{cluster.TimeMs, track.OffsetMs + track.DurationMs}), true
				case !isLost && needsKeyframe && cluster.IsKeyframe:
					spans[len(spans)-1].EndMs, needsKeyframe = cluster.TimeMs, false
				}
			}
		}
	}
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.StartMs, b.StartMs) })
	merged := Index{Gaps: []Gap{}}
	for _, span := range spans {
		merged.addFreeze(span.StartMs, span.EndMs)
	}
	gaps := slices.Insert(merged.Gaps, 0, m.Gaps...)
	slices.SortStableFunc(gaps, func(a, b Gap) int { return cmp.Compare(a.TimeMs, b.TimeMs) })
	return gaps, nil
}
