package lease

// An entry of Message.Suspects is an incarnation, which is below 2^53, with at most one flag, or one of
// the values that name no node. A global leader that does not know a value ignores it.
const (
	// LeaderSuspect means that the reporter reaches a global controller, but not the one that leads.
	LeaderSuspect uint64 = 1 << (63 - iota)
	// StoreSuspect means that the reporter reaches the global leader, but neither reads the store nor reaches most of its members.
	StoreSuspect
	// UnenforcedFlag marks a forwarder that has not confirmed a mute or a removal.
	UnenforcedFlag
	// MediaSilenceFlag marks a forwarder that the reporter reaches, but from which its clients receive nothing.
	MediaSilenceFlag
	// WitnessesSuspect means that the reporter, a forwarder with other suspects, reaches none of its witnesses either.
	WitnessesSuspect
	// PrimaryProbe and FallbackProbe accuse nobody. The reporter is that end of a relay between a meeting's
	// primary forwarder and its fallback, and probes its witnesses for as long as the relay exists.
	PrimaryProbe
	FallbackProbe

	// IncarnationMask selects the incarnation of an entry.
	IncarnationMask = FallbackProbe - 1
)

// UnregisteredSession is the Session of a NodeRequest that only carries the Suspects of a node without an incarnation,
// and of a WitnessRequest that is only a probe.
const UnregisteredSession = 0
