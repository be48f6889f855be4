package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func addOverflowZone(fleet *Fleet) *Zone {
	zone := fleet.AddZone("overflow", true)
	fleet.AddForwarder(uint64(len(fleet.forwarders)+1), zone, forwarderKbps)
	return zone
}

func TestRefusedMeetingIsDemand(t *testing.T) {
	fleet := newTestFleet(1)
	placeMeeting(t, fleet, 0, 175)
	runMoves(fleet, 2*time.Minute)
	require.Zero(t, fleet.ForecastOverflow(fleet.now, time.Minute).ShortfallKbps)
	_, err := fleet.PlaceMeeting(fleet.now, newRequest(fleet, 0))
	require.ErrorIs(t, err, ErrNoCapacity)
	require.Positive(t, fleet.ForecastOverflow(fleet.now, time.Minute).ShortfallKbps)
	zone := addOverflowZone(fleet)
	require.Less(t, fleet.ForecastOverflow(fleet.now, time.Minute).ShortfallKbps, fleet.GetUsableKbps(zone), "one refusal starts one zone")
	runMoves(fleet, time.Minute)
	require.Zero(t, fleet.ForecastOverflow(fleet.now, time.Minute).ShortfallKbps)
}

func TestRefusalWithoutForwardersIsDemand(t *testing.T) {
	fleet := newTestFleet(0)
	_, err := fleet.PlaceMeeting(0, newRequest(fleet, 0))
	require.ErrorIs(t, err, ErrNoCapacity)
	forecast := fleet.ForecastOverflow(0, time.Minute)
	require.Positive(t, min(forecast.ShortfallKbps, forecast.RetentionKbps))
}

func TestRefusedMemberIsDemand(t *testing.T) {
	fleet := newTestFleet(1)
	meeting := placeMeeting(t, fleet, 0, 175)
	runMoves(fleet, 2*time.Minute)
	require.ErrorIs(t, fleet.ExtendMeeting(fleet.now, meeting, 1, 20*memberKbps, false), ErrNoCapacity)
	require.Positive(t, fleet.ForecastOverflow(fleet.now, time.Minute).ShortfallKbps)
}

func TestMeetingsFromOverflowZoneAreDemand(t *testing.T) {
	fleet := newTestFleet(1)
	homeMeeting, request := placeMeeting(t, fleet, 0, 100), newRequest(fleet, 0)
	request.OriginZone = addOverflowZone(fleet)
	meeting, err := fleet.PlaceMeeting(0, request)
	require.NoError(t, err)
	fleet.SetMemberCount(0, meeting, 100)
	runMoves(fleet, 2*time.Minute)
	require.EqualValues(t, 20*memberKbps, fleet.ForecastOverflow(fleet.now, time.Minute).ShortfallKbps)
	fleet.RemoveMeeting(homeMeeting)
	require.Zero(t, fleet.ForecastOverflow(fleet.now, time.Minute).RetentionKbps, "the home zone can take the meeting")
}
