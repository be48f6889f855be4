// Package provision starts and stops overflow zones.
//
// [Machine] decides when, without I/O. It stores each decision before it acts, so
// that a new global leader repeats the same idempotent action instead of starting
// a second zone or forgetting the first. A [Provisioner] performs the actions.
//
// A zone starts when a home zone's imminent load, extrapolated over boot_time + 5 s, exceeds its usable capacity by
// more than the overflow zones already cover. The extrapolation takes the highest growth rate of the last 15 to 60 s,
// adds two standard deviations of random class arrivals, and multiplies by 1.6. It prefers a needless start to a
// refusal, most of all in a small zone. Meetings that originate at an overflow zone's gateway count against the home
// zones' free capacity. A refusal for capacity starts a further zone whatever the load. That of a pinned meeting's
// start can start only the pinned zone. Zones start in the order of the cluster file.
//
// A state ends when:
//
//   - starting: A forwarder registers. The zone then serves, and a failed or interrupted start_command is repeated
//     until it succeeds: twice after 1 s, then every 30 s. With no forwarder, the next zone starts after 3 failed
//     commands or 10 s after the boot time. The zone is stopped 5 s after the boot time if its commands failed, or else
//     1 min after it, and is not retried within 30 s of the failure.
//   - running: The home zones have not needed it for overflow_idle_timeout, or it has had no forwarder for 1 min.
//   - draining: Its meetings have moved. If demand returns first, it runs again.
//   - stopping: stop_command succeeds. It is retried every 10 s, and demand starts the zone between two attempts.
//     Demand that no other zone can meet kills an attempt that has run for 5 s.
//
// Each state is stored before its command runs. A zone that runs without a record, for example one started by hand, is
// adopted and stopped when idle. When capacity is short, a leader runs start_command once for each running zone that it
// has not started itself, or that has lost all its forwarders.
//
// galemeet dev and galemeet bench supply commands that start local processes. If such a zone has more than four
// forwarders per CPU, they start at idle priority, so that they do not stall the running ones. Each gets normal
// priority with its lease, which needs CAP_SYS_NICE.
package provision
