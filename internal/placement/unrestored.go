package placement

// setUnrestoredLoads replaces the reported load of the forwarder's meetings that the Fleet lacks, by meeting ID.
func (w *Forwarder) setUnrestoredLoads(kbpsByMeetingID map[string]int64) {
	var changeKbps int64
	for _, kbps := range w.unrestoredKbps {
		changeKbps -= kbps
	}
	for _, kbps := range kbpsByMeetingID {
		changeKbps += kbps
	}
	w.unrestoredKbps = kbpsByMeetingID
	w.addUnrestoredKbps(changeKbps)
}

// removeUnrestoredLoad precedes the addition of a share of meetingID, whose load replaces the reported one.
func (w *Forwarder) removeUnrestoredLoad(meetingID string) {
	w.addUnrestoredKbps(-w.unrestoredKbps[meetingID])
	delete(w.unrestoredKbps, meetingID)
}

// addUnrestoredKbps counts the load as demand of the forwarder's zone, because its origin is unknown. It is not growth.
func (w *Forwarder) addUnrestoredKbps(kbps int64) {
	if kbps == 0 {
		return
	}
	w.load, w.zone.demandKbps = addKbps(w.load, kbps), w.zone.demandKbps+kbps
	w.markIndexOutdated()
	for index := range w.zone.demandHistory {
		w.zone.demandHistory[index].kbps += kbps
	}
}

// ResetDemandHistory follows calls of RestoreMeeting, whose load ForecastOverflow would take for growth.
func (f *Fleet) ResetDemandHistory() {
	for _, zone := range f.zones {
		zone.demandHistory = nil
	}
}
