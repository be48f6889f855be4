// Package bench runs a scenario from start to end: it starts a local cluster and the generator's
// worker processes, injects the faults, records the history, stops everything and scores the run.
//
// # Faults
//
//   - kill, pause: SIGKILL; SIGSTOP and SIGCONT.
//   - power_loss: SIGSTOP, so that no connection is closed, and SIGKILL at the restart. The store's files then lose
//     every write that no fsync covered; creations, renames and removals stay. The data is on a FUSE file system, which
//     needs Linux, /dev/fuse, and root or fusermount3.
//   - slow_disk: The same file system delays each fsync. Reads and writes keep their speed.
//   - disk: stale: The store member's disk as it was at the start of the run.
//   - partition: The target's own network layer drops its cluster traffic. control_nodes are the controllers and
//     gateways.
//   - rolling_restart: SIGTERM to the remaining forwarder with the most viewers.
//   - cpu_throttle: SIGSTOP whenever the process's CPU clock is ahead of its quota, checked every 2 ms. The quota is a
//     fraction of the last 5 s. It needs Linux.
//   - delay_load_reports: The controllers of the target's zone hold the reports.
//
// Targets such as forwarder_with_most_viewers come from the clients' own view, at most 250 ms old. After each request
// to start an overflow zone, two-member probe meetings are pinned to the zone until one renders a picture.
//
// # Cores
//
// Pinned forwarders that share cores get one event loop per core in total. The gateways get one Go processor per
// control core in total, counted without one of them. A generator without its own cores gets a higher priority than the
// servers, if the user may raise it.
//
// # Network paths
//
// On loopback, a forwarder also pays for segmenting its messages and queueing each datagram at its receiver. On veth,
// it pays for one packet per message, as with a network card that has UDP segmentation offload, and kernel threads on
// the harness's cores do the rest. Compare figures only within one path. Neither charges a server for the interrupts of
// what it receives, and traffic between servers stays on loopback.
//
// veth needs root and Linux 6.16 or later. Servers and clients each get an unnamed network namespace, which ends with
// its last process. A packet that the path drops makes the run invalid.
package bench
