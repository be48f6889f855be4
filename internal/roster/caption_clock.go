package roster

// ClockLag converts the times of joins and room moves to the clock of one owner, which dates the speech of its captions.
// They differ if that clock differs from the previous owner's. The zero value converts no previous owner's time.
type ClockLag struct {
	// LoadedVersion is the last version of a previous owner.
	LoadedVersion uint64
	// LagMs is a lower bound of how far the clock was behind at the load. Only captionClock.selectLag makes it negative.
	LagMs int64
}

// convertTime returns storedUnixMs of the commit with version on the owner's clock.
func (l ClockLag) convertTime(storedUnixMs int64, version uint64) int64 {
	if version <= l.LoadedVersion {
		return storedUnixMs - l.LagMs
	}
	return storedUnixMs
}

// getJoinTime is convertTime for the start of session.
func (l ClockLag) getJoinTime(session *Session) int64 {
	if session.JoinVersion <= l.LoadedVersion {
		return session.JoinUnixMs - l.LagMs
	}
	return session.JoinUnixMs - session.JoinLeadMs
}

// isUnseenAcrossTakeover reports whether speech began at a previous owner's seenVersion, before its sender saw the commit with version.
// Their times may then be from different clocks. seenVersion is signaling.Caption.RosterVersion.
func (l ClockLag) isUnseenAcrossTakeover(version, seenVersion uint64) bool {
	return seenVersion != 0 && seenVersion <= l.LoadedVersion && seenVersion < version
}

// isAfterMove reports whether speech with startUnixMs and seenVersion began after move.
func (l ClockLag) isAfterMove(startUnixMs int64, seenVersion uint64, move RoomMove) bool {
	return startUnixMs >= l.convertTime(move.UnixMs, move.Version) && !l.isUnseenAcrossTakeover(move.Version, seenVersion)
}

// captionClock measures the ClockLag of this owner.
type captionClock struct {
	ClockLag
	// latestLoadedUnixMs is the latest time that a previous owner has stored.
	latestLoadedUnixMs int64
	// loadUnixMs is a time of this owner that follows every commit of the previous ones. It is zero until measureLag.
	loadUnixMs int64
}

func newCaptionClock(state State, lastOrderedUnixMs int64) captionClock {
	clock := captionClock{ClockLag: ClockLag{LoadedVersion: state.Version}, latestLoadedUnixMs: lastOrderedUnixMs}
	for _, participant := range state.Participants {
		clock.latestLoadedUnixMs = max(clock.latestLoadedUnixMs, participant.findMoveAt(state.Version).UnixMs)
	}
	return clock
}

// measureLag has an effect only in its first call after the load.
func (c *captionClock) measureLag(unixMs int64) {
	if c.loadUnixMs == 0 {
		c.loadUnixMs, c.LagMs = unixMs, max(0, c.latestLoadedUnixMs-unixMs)
	}
}

// selectLag returns the ClockLag for speech with startUnixMs and seenVersion. If it began before the load and has no seenVersion,
// nothing excludes a clock that is ahead of the previous owner's, so the latest loaded time counts as that of the load.
func (c *captionClock) selectLag(startUnixMs int64, seenVersion uint64) ClockLag {
	if seenVersion == 0 && startUnixMs < c.loadUnixMs && c.latestLoadedUnixMs != 0 {
		return ClockLag{LoadedVersion: c.LoadedVersion, LagMs: c.latestLoadedUnixMs - c.loadUnixMs}
	}
	return c.ClockLag
}

// limitToLoadTime returns storedUnixMs of the commit with version, but at most loadUnixMs if a previous owner has stored it.
func (c *captionClock) limitToLoadTime(storedUnixMs int64, version uint64) int64 {
	if c.LoadedVersion != 0 && version <= c.LoadedVersion && c.loadUnixMs != 0 {
		return min(storedUnixMs, c.loadUnixMs)
	}
	return storedUnixMs
}
