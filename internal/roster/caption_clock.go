package roster

// ClockLag converts the times of joins and room moves to the clock of one owner, which dates the speech of its captions.
// They differ if that clock is behind the previous owner's. The zero value converts no previous owner's time.
type ClockLag struct {
	// LoadedVersion is the last version of a previous owner.
	LoadedVersion uint64
	// LagMs is a lower bound of how far the clock was behind at the load.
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

// captionClock measures the ClockLag of this owner.
type captionClock struct {
	ClockLag
	// latestLoadedUnixMs is the latest time that a previous owner has stored.
	latestLoadedUnixMs int64
}

func newCaptionClock(state State, lastOrderedUnixMs int64) captionClock {
	clock := captionClock{ClockLag{LoadedVersion: state.Version}, lastOrderedUnixMs}
	for _, participant := range state.Participants {
		clock.latestLoadedUnixMs = max(clock.latestLoadedUnixMs, participant.findMoveAt(state.Version).UnixMs)
	}
	return clock
}

// measureLag has an effect only in its first call after the load.
func (c *captionClock) measureLag(unixMs int64) {
	c.LagMs, c.latestLoadedUnixMs = max(c.LagMs, c.latestLoadedUnixMs-unixMs), 0
}
