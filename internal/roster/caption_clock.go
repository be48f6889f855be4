package roster

import "slices"

// captionClock converts the times of joins and room moves to this owner's clock, which dates the speech of its captions.
// They differ if that clock is behind the previous owner's. The zero lagMs and an empty joinUnixMs convert nothing.
type captionClock struct {
	// loadedVersion is the last version of a previous owner, and latestLoadedUnixMs the latest time that it has stored.
	loadedVersion      uint64
	latestLoadedUnixMs int64
	// lagMs is a lower bound of how far this clock was behind at the load.
	lagMs int64
	// joinUnixMs has this clock's time by Session.JoinVersion, if Roster.computeOrderedTime has replaced it.
	joinUnixMs map[uint64]int64
}

func newCaptionClock(state State, lastOrderedUnixMs int64) captionClock {
	clock := captionClock{loadedVersion: state.Version, latestLoadedUnixMs: lastOrderedUnixMs}
	for _, participant := range state.Participants {
		clock.latestLoadedUnixMs = max(clock.latestLoadedUnixMs, participant.findMoveAt(state.Version).UnixMs)
	}
	return clock
}

// measureLag has an effect only in its first call after the load.
func (c *captionClock) measureLag(unixMs int64) {
	c.lagMs, c.latestLoadedUnixMs = max(c.lagMs, c.latestLoadedUnixMs-unixMs), 0
}

// recordJoins follows the commit of pending as version.
func (c *captionClock) recordJoins(pending *pendingCommit, version uint64) {
	if pending.unixMs < pending.orderedUnixMs && slices.ContainsFunc(pending.commit.Events, func(event Event) bool { return event.Kind == EventJoined }) {
		if c.joinUnixMs == nil {
			c.joinUnixMs = map[uint64]int64{}
		}
		c.joinUnixMs[version] = pending.unixMs
	}
}

// convertTime returns storedUnixMs of the commit with version on the clock of the caption with captionVersion.
func (c *captionClock) convertTime(storedUnixMs int64, version, captionVersion uint64) int64 {
	if version <= c.loadedVersion && c.loadedVersion <= captionVersion {
		return storedUnixMs - c.lagMs
	}
	return storedUnixMs
}

// getJoinTime is convertTime for the start of session.
func (c *captionClock) getJoinTime(session *Session, captionVersion uint64) int64 {
	if unixMs, isReplaced := c.joinUnixMs[session.JoinVersion]; isReplaced {
		return unixMs
	}
	return c.convertTime(session.JoinUnixMs, session.JoinVersion, captionVersion)
}
