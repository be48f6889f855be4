// Package score decides which participant-sessions were smooth and computes the metrics of a run.
//
// It reads the clients' records and the plan, and shares no logic with the servers: it derives the
// tiles that each viewer is due, the reference allocation and the exclusions from the schedule.
//
// # Smooth sessions
//
// A picture is rendered if it is complete and valid, its reference chain is intact, and it completes within 400 ms plus
// propagation of its capture. Propagation is half of each end's base RTT. A freeze is 183 ms or more between the
// capture times of rendered pictures.
//
// The reference allocation spends 85% of the link's lowest capacity of the last 5 s on the audio of up to three audible
// members and on a shared screen, then on base layers in priority order, then on higher layers. The publisher's uplink
// caps it in the same way. On a shared link, or beside TCP flows, the capacity is the max-min fair share. On a trace it
// is the mean of each second, and 0 during a delivery gap of 183 ms or more, which is an outage. Rates are nominal and
// include 76 bytes per packet: 168, 555 and 1,309 kbps for the default layers, and 62 kbps for audio.
//
// A session is not smooth for these reasons:
//
//   - not_admitted: Its join is not acknowledged within 5 s of its arrival, plus fault_exclusion_ms during a fault.
//   - evicted: The servers end it.
//   - late_first_picture: Its main tile does not render within 5 s of its first attempt, or of the first publisher's
//     admission. Time in which no camera is on for that tile does not count.
//   - long_main_freeze: One main-tile freeze exceeds 1 s.
//   - main_freezes, thumbnail_freezes: Freezes exceed 1% of main-tile time, or 2% of pooled thumbnail time.
//   - missing_pictures: Fewer than 95% of the pictures that frame_rate implies are rendered.
//   - median_delay: Their median delay exceeds 150 ms plus propagation.
//   - low_enhancement: The rendered payload bytes above the base layer are under 80% of the reference's nominal ones,
//     with each second capped at 1.
//   - missing_audio: Under 97% of the scheduled speaker's audio frames arrive, first time or repaired, within 200 ms
//     plus propagation of their capture.
//   - stale_screen: For over 5% of the time, the newest picture of a shared screen is older than 1 s plus propagation
//     plus a slide's transfer time at the reference's rate.
//
// Only the first two apply with under 5 s of tile time or in none mode, and only the first three in first_frame mode.
// Even without tile time, 5 s of audio and a shared screen are scored.
//
// The checker derives the tiles from the schedule and the admissions, not from what a client subscribed to. A late
// roster or speaker announcement therefore counts as a freeze. A scheduled speaker counts only if it was connected
// during its turn, and a turn under 1 s only if the servers announced it or a client other than the previous
// speaker's switched to it. Before the first turn that counts, the host is due. Tiles outside the reference are not
// scored, nor are pictures whose deadline falls after their tile ends. These periods are excluded:
//
//   - 2 s after a tile's scheduled start, its publisher's admission, or a change of other tiles that raises its
//     reference. For enhancement, 3 s.
//   - 2 s after a capacity reduction or an address change, at the viewer or the publisher. For enhancement, 5 s.
//   - fault_exclusion_ms after a fault of the viewer's forwarder or of a watched publisher's. For enhancement, 5 s
//     more.
//
// The part of a gap outside the exclusions is a freeze if it lasts 183 ms by itself. On a trace, a capacity reduction
// is an outage or a fall of over 30% between the means of the last and the next 4 s. On a shared link's falling ramp,
// it is each change of the viewer's reference.
//
// Audio omits the first 300 ms of a speaker, of a transport and of a new address, at either end. It also omits 2 s
// after a capacity reduction, a fault exclusion, and any time in which a link cannot carry it. A screen has the same
// exclusions.
//
// # Explained freezes
//
// For check 9, a reduced frame rate is a freeze too. These explain one:
//
//   - The publisher's uplink or the viewer's downlink: Its queue dropped a packet or reached 100 ms, within the last 2
//     s before the freeze ends and within every 2 s of it. Random loss explains only a freeze of up to 2 s that starts
//     with it.
//   - The announced degradation of a lost forwarder's member: The faults exceed the failover reserve, a forwarder on
//     the path is loaded, and a main tile goes last.
//   - A planned move of either: The freeze lies within 2 s of the move.
//   - A kill or pause of a forwarder on the path: It comes after the capture and before the deadline of every missing
//     picture.
//   - The client's own subscription: As in the next item, if the freeze starts before the client requests the tile
//     again, and the forwarder skips no later keyframe. Or the main tile's source renders as a thumbnail throughout,
//     until at most 2 s after a scheduled change.
//   - A scheduled change of other tiles (*): The client itself dropped the tile before the deadline of the first
//     missing picture, and the freeze ends within 2 s of the change.
//   - The two links of the feedback (*): As for the media's links.
//   - The media's links, where an exclusion hides the start of the gap (*): As above for the whole gap; or a queue
//     during the exclusion, if the freeze ends within 2 s of the exclusion.
//   - A capacity reduction or an address change (*): It precedes the deadline of the first missing picture, which was
//     therefore in flight.
//   - A keyframe (*): A freeze of up to 2 s starts with it, and its base layer alone needs over 400 ms at the scheduled
//     rate of the publisher's uplink or the viewer's downlink.
//   - An earlier tile whose publisher's uplink has recovered within 5 s (*): The reference still omits that tile, but
//     it is delivered. The frozen one is suspended, and 85% of the downlink cannot carry both.
//   - An earlier tile whose publisher's uplink has just failed (*): The frozen one is suspended, 85% of the downlink
//     cannot carry both, and the freeze ends within 2 s of the failure.
//   - A scheduled speaker without a link or a transport (*): The client had not subscribed to the tile, or dropped it
//     before a picture was late. The freeze starts within 2 s of the speaker's outage, or ends within 2 s of its first
//     connection.
//   - A fault on the media path or in the control plane (*): The freeze starts during the fault or its exclusion, or up
//     to 2 s later. A fault of the control plane counts only for a tile that changed in the 2 s before it or later, or
//     if a forwarder on the path failed too. A forwarder's cpu_throttle is load, and explains nothing.
//   - The generator (*): The loop of the viewer or of the source ran 100 ms late at the start of the freeze.
//
// (*) Only if no forwarder on the path is loaded. A forwarder is loaded if it is throttled, its egress limit drops
// packets, or it uses 90% of its pinned cores. It is also loaded if its egress or its viewers' reference allocations
// reach 90% of its limit. The report lists how many freezes each cause explained.
//
// # Shifts
//
// Check 10 counts capacity changes that last 4 s and alter the reference. It omits a change that occurs inside a fault
// exclusion. A change begins as follows:
//
//   - A step of the rate; the start or end of cross traffic: Its scheduled time.
//   - A reduction behind a token bucket: The first packet that the link delays or drops. It is not counted if under 2.5
//     s of it remain.
//   - A fall of a trace: The time of the largest difference between the two 4 s means. The layers must fit the new
//     mean, or the next second if that is higher.
//   - A falling ramp of a shared link: Each change of the viewer's reference. If none lies in its last 2 s, also its
//     end.
//
// A shift completes at:
//
//   - Down: The first rendered picture after which, for 500 ms, the layers fit the capacity and every reference tile
//     renders. A silent tile counts as its base layer unless it is explicitly suspended. A speaker who has no uplink or
//     is not admitted for that time adds no audio.
//   - Down, on a shared link: The same, but the sum over the group must fit.
//   - Down, beside cross traffic: The same, for the fair share. Layers between the fair share and the link's rate fit
//     only if no reference tile freezes until 4 s after the change.
//   - Up: The first time at which every tile renders its reference layer for the new capacity.
//
// The report lists late downshifts by what accompanied them: a fault, a download with or without a queue of over 400
// ms, or a loss on a source's uplink that no repair could have made up in time. All of them are violations.
package score
