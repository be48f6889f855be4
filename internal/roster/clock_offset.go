package roster

// ClockOffset relates the clocks of successive owners through that of a global leader. The zero value is an unknown offset.
type ClockOffset struct {
	LeaderName string
	// OffsetMs is the leader's wall clock less the owner's.
	OffsetMs int64
}

func (r *Roster) readClockOffset(leaderName string) ClockOffset {
	if r.options.ReadClockOffset == nil {
		return ClockOffset{}
	}
	return r.options.ReadClockOffset(leaderName)
}

// measureClockLead returns by how many milliseconds this owner's clock is ahead of the one that has stored offset with version.
// It returns zero for a version of this owner, and if an offset is unknown.
func (r *Roster) measureClockLead(offset ClockOffset, version uint64) int64 {
	if offset.LeaderName == "" || version > r.captionClock.LoadedVersion {
		return 0
	}
	if own := r.readClockOffset(offset.LeaderName); own.LeaderName != "" {
		return offset.OffsetMs - own.OffsetMs
	}
	return 0
}
