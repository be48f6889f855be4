// Package scenario parses load test scenarios and derives their deterministic plans.
//
// A Scenario is the validated content of a YAML file. A Plan lists everything that the clients
// do in one run of it. The generator executes the plan, and the checker rebuilds the same plan
// from the seed and the scale to judge the run. All times are offsets from the start of the run.
//
// The `key` tag of a field names its YAML key and its constraints: required, positive, share
// (at most 1), inline (the fields of an embedded struct) and named (a mapping whose keys become
// the Name of each slice element). No number may be negative. The key suffix _s or _ms is the
// unit of a duration.
//
// # Link changes, events and faults
//
// docs/scenarios.md lists the keys of each type.
//
//   - The target of a link change is provider:NAME, link_class:NAME or host:GROUP. Only the last
//     one applies to a host. Where changes overlap, the later one in the file wins.
//   - An event takes at_s, group (default all), duration_s and spread_s.
//   - A rack is the zone's rack_size forwarders with the most viewers. The target of add_shard is the next shard:N.
//   - The first step of random_steps comes at a uniform time between start_s and end_s, lasts
//     hold_s, and recurs after each restore_hold_s until end_s.
//   - direction is downlink or uplink for tcp_cross_traffic, and both, inbound or outbound for a partition.
//   - With open_rooms, each room's first member speaks. It excludes chat, screens and promotions. share_screen needs
//     media_mode full.
//
// # Links
//
//   - A class requires downlink_kbps or trace_file, and uplink_kbps, rtt_ms and a queue size. trace_file is a Mahimahi
//     trace of the downlink, relative to the scenario.
//   - queue_ms is a time at the current rate, so that queue shrinks when the rate falls. As in Linux, it keeps its
//     backlog, and drops new packets until that is within the new size.
//     base_rate_queue_ms is a time at the class's rate, and keeps its size in bytes, as a modem's buffer does. Queued
//     packets drain at whichever rate applies.
//   - codel is RFC 8289 on one queue, at 5 and 100 ms. There is no flow queueing.
//   - aggregation_ms is the mean of an exponential wait for the medium, as on Wi-Fi. The packets of one wait arrive
//     together.
//   - A TCP flow is paced, and reacts to drops by the queue but not to loss_rate. Its acknowledgements use no capacity.
//     CUBIC has HyStart, as in Linux.
//
// # The plan
//
// The defaults that scenarios/defaults.yaml lacks are shared_queue_ms 100, screen_kbps 300, screen_frame_rate 5,
// slide_bytes 50000 and slide_interval_s 10. RosterChurn has further keys of churn.
//
// The scenario, seed and scale determine every arrival, link and action. Each meeting and member has its own random
// stream, so a larger scale adds meetings and leaves the others unchanged.
//
//   - The host arrives first, publishes, speaks first and has a link of the first class.
//   - Every member toggles its camera at the churn rate, not only the initial publishers.
//   - Roster churn sends no media, and a member omits an action while its previous one is unanswered. The host
//     moderates with mute, allow_to_speak, reset_permission, stop_audio and lower_hand. Only the hand of a member with
//     scored audio changes.
//   - Each rejoin starts a new participant-session. No departure or rejoin makes a session shorter than 5 s.
//   - The main tile shows the speaker, else the previous speaker, else another publisher.
//   - open_microphone_share of the members, and every member that ever speaks, are unmuted. Between turns they send one
//     packet per 400 ms, as Opus does in silence. noisy_microphone_share of the open microphones send 50 packets/s at
//     -55 dBov instead; speech has -20 dBov.
//   - A shared screen has one layer, and each slide is a keyframe. As on the meeting page, it has the highest priority
//     and takes one slot, and the remaining cameras are thumbnails, the speaker's first.
//
// # Metrics
//
// Each distribution has NAME_p50_ms, _p90_ms, _p95_ms, _p99_ms and its maximum, NAME_ms. Something that never completed
// is infinite, which JSON reports as the string "Infinity". A metric without samples is absent. One sample of each
// distribution is:
//
//   - join_acknowledgement, join_to_first_frame: An acknowledged join, however late, from the scheduled arrival. The
//     first frame counts from the first publisher's scheduled start if that is later, without the time in which no
//     camera is on. storm_join_acknowledgement and storm_join_to_first_frame have those of the 90 s with the most
//     arrivals. If they omit some joins, a criterion for all joins also applies to them.
//   - change_, moderation_ and chat_acknowledgement: A request, from its first attempt to its final answer or the end
//     of its session. post_surge_acknowledgement has those that end over 5 s after the surge.
//   - room_to_first_audio, room_to_first_frame: From open_rooms until a room's speaker arrives.
//   - explicit_refusal: A refused join attempt.
//   - picture_delay: A complete picture in scored time, from capture to completion.
//   - screen_age: The age of a viewer's newest picture of a shared screen, at the screen's frame rate.
//   - speaker_switch: A viewer's new main tile, from the scheduled change to its first rendered picture.
//   - downswitch, upswitch: A shift. _count, _share_within_2s and _share_within_5s exist too.
//   - impossible_downswitch_count: Late downshifts behind a queue that no sender could have avoided. Check 10 counts them too.
//   - downswitch_less_fault_freeze: A downshift, less the viewer's fault freeze if a fault interrupts it. Check 10 does
//     not use it.
//   - fault_freeze: An affected viewer's main-tile freezes, from a fault until 2 s of uninterrupted rendering.
//   - fault_to_first_frame: A viewer whose forwarder was killed or who was re-homed, also in first_frame mode: from the
//     fault to the main tile's first rendered picture that was captured at least 183 ms after it.
//   - migration_freeze: A moved viewer's longest main-tile gap within 2 s of a planned move.
//   - roster_convergence: A member's longest time with an outdated roster.
//   - browser_join_to_first_frame, browser_fault_freeze: The same for a real browser, by the times at which it displays
//     pictures.
//   - browser_audio_offset: The absolute difference between a browser's audio and video delay, once a second.
//   - layer_reversals_per_subscription_minute (no _ms): A main tile of at least 10 s: switches opposite to one in the
//     previous 10 s, with no change of capacity or tiles between them.
//   - recovery_keyframes_per_publisher (no _ms): A publisher of an affected meeting, in the 5 s after a fault.
//
// The population figures cover every requested tile, suspended or not, and exclude only a subscription's first 2 s:
//
//   - main_frozen_s_per_hour, thumbnail_frozen_s_per_hour: Freezes per hour of a tile.
//   - missing_audio_s_per_hour: The speaker's frames that miss their deadline, per hour of speech.
//   - main_rendered_kbps: Payload of the main tile's rendered pictures.
//   - late_downshift_share, late_upshift_share: Shifts of check 10 that take over 2 s.
//
// The other metrics:
//
//   - session_count; admitted_, late_admitted_, smooth_ and evicted_session_count; faulted_viewer_count:
//     Participant-sessions. A session admitted after its deadline counts as refused. It is also scored from its
//     accepted attempt, in the two admitted_smooth_ shares. It counts in peak_smooth_viewers only in a deliberate
//     overload, which is a scenario with a criterion on one of those shares.
//   - smooth_session_share: Of all scheduled sessions. With admitted_ or unaffected_ in front, of the admitted ones or
//     of those that no fault touched.
//   - smooth_session_share_per_cohort: The lowest among link classes, providers and meeting groups with 30 sessions.
//   - admitted_smooth_session_share_before_event: Scored until the first event.
//   - refused_session_share, unanswered_join_count: Sessions that are not_admitted; attempts with no answer in 5 s, to
//     them or to a retry.
//   - admission_share_for_members_of_active_classes: Admitted sessions of the meetings whose host was admitted.
//   - clean_link_repair_share, clean_uplink_repair_share: Retransmitted and redundant bytes over all media bytes,
//     pooled over the sessions on clean links: of what they received, and of what they sent. Probes do not count.
//   - enhancement_ratio_at_nominal_rates: aggregate_enhancement_ratio without the groups that have a host_rate_factor.
//   - aggregate_enhancement_ratio, timely_audio_share, timely_screen_share, rendered_picture_share, main_freeze_share,
//     thumbnail_freeze_share: Pooled over all scored time.
//   - peak_smooth_viewers: The highest 30 s mean of concurrent smooth viewers.
//   - smooth_viewers_per_core, viewers_per_forwarder_core: That peak over the pinned cores of all servers, and of the
//     forwarders. Absent without pinning.
//   - payload_mbps_per_forwarder_core, media_packets_per_s_per_forwarder_core; server_, forwarder_ and
//     control_cpu_cores: Means over the same 30 s. Padding and retransmissions do not count.
//   - fault_cpu_ms_per_viewer: The CPU time of all server processes in twice fault_exclusion_ms from a run's only
//     fault, less that of the equally long period after that, over faulted_viewer_count. It needs a constant load.
//   - server_, forwarder_ and control_memory_bytes: The sum of the processes' peak resident sizes.
//   - roster_change_count, roster_changes_per_s, roster_commits_per_s: Acknowledged changes, moderations and chat
//     messages, and commits in the store. A rate is the highest mean of 5 s.
//   - surge_commits_per_s: The mean commit rate of the surge after its ramp. surge_ramp_s is the part of the surge in which
//     its factor rises from 1.
//   - surge_commit_rate_share, surge_load_factor: That rate, and that of the clients' writes with their retries, over the
//     highest commit rate of any equally long period of the surge. They need a ramp.
//   - surge_lowest_commit_rate_share: The commit rate of the lowest 5 s after the ramp, over that of the surge's highest 5 s.
//   - publisher_keyframes_per_10s, roster_bytes_per_participant: The highest of any participant.
//   - recovery_uplink_drop_share: Packets of affected meetings' publishers that uplink queues dropped in the 5 s after
//     a fault.
//   - overloaded_forwarder_count: Forwarders whose offered or reserved egress exceeded the limit in any second.
//   - forwarder_peak_to_mean_load: Egress of the last 10 s, in the worst zone.
//   - overload_base_layer_freeze_count, unaffected_base_layer_freeze_count: Violations of check 9, and those where no
//     fault touched the viewer or the tile's source.
//   - shared_link_utilization, shared_link_drop_share, shared_link_throughput_variation: Rendered bits over capacity,
//     dropped over offered, and the coefficient of variation per second. The worst constant-rate phase counts, from 5 s
//     after its start and while demand exceeds capacity. A screen's pictures count at their mean size if they take at most 1 s.
//   - recovery_to_reference_s: From a shared link's rise until 95% of its viewers render their reference at once.
//   - moved_meeting_count, moves_per_meeting: Meetings with a planned move, and the most moves of one.
//   - split_small_meeting_share, origin_zone_share: At the end: meetings of up to 40 on several forwarders, and
//     sessions served in their origin zone.
//   - overflow_start_count, overflow_activation_s: Start requests, and the longest time of check 11.
//   - browser_freeze_share, browser_frame_rate, browser_concealed_audio_share: Frozen time, displayed pictures per
//     second, and Chromium's concealedSamples, outside the exclusions for freezes.
//   - browser_uplink_datagrams_per_s, viewer_uplink_datagrams_per_s: What a browser, and a synthetic client, sends to
//     its forwarder if it publishes nothing.
//   - generator_scheduling_delay_p99_ms, generator_socket_drop_count: The run's validity.
package scenario
