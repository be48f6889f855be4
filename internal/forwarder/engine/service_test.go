package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackloggedTilesAreServedByAgeUntilTheyAreLate(t *testing.T) {
	s := newSimulation(1, 1, 2)
	s.runTicks(1000)
	session := s.viewers[0].session
	tiles := session.viewing.tileSlots
	session.service(0)
	for _, index := range []int{2, 1, 0} {
		for range pictureTickCount {
			s.tickCount++
			s.publishMedia(s.publishers[index])
		}
		session.readySlots |= 1 << tiles[index].index
	}
	s.loop.now = s.getTime() + oldestFirstBacklog
	require.EqualValues(t, 1<<tiles[2].index, session.selectBackloggedSlots(s.loop.now, tiles))
	s.loop.now += priorityBacklog + time.Millisecond
	require.EqualValues(t, 1<<tiles[0].index|1<<tiles[1].index, session.selectBackloggedSlots(s.loop.now, tiles))
}
