name: relay-faults
description: Two meetings span forwarders in three zones. Nodes fail during planned moves, and zones lose traffic in one direction.
seed: 32
duration_s: 100
fault_exclusion_ms: 14000
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 4, gateway_count: 2, origin_share: 1}
  - {name: south, role: home, forwarder_count: 3, gateway_count: 2, origin_share: 0}
  - {name: west, role: home, forwarder_count: 3, gateway_count: 2, origin_share: 0}
  forwarder_egress_limit_mbps: 60
meeting_groups:
- {name: lectures, meeting_count: 2, size: [90, 100, 110], declared_size: 40, publisher_share: 0.05, layout_shares: {speaker_only: 0.4, phone: 0.6}, arrival_cdf: [[0, 0], [8, 0.9], [90, 1]]}
churn: {rejoins_per_participant_minute: 0.3, rejoin_delay_s: [1, 5], mean_speaker_change_interval_s: 7, abrupt_leave_share: 0.3, dropped_acknowledgement_share: 0.05}
faults:
- {at_s: 14, type: rolling_restart, target: 'zone:north', target_count: 2, interval_s: 5, termination_timeout_s: 8, restart_after_s: 1}
- {at_s: 14.2, type: kill, target: gateway_with_most_meetings, restart_after_s: 4}
- {at_s: 19.2, type: pause, target: 'forwarder_receiving_host:lectures', duration_s: 3}
- {at_s: 38, type: partition, target: 'zone:north', peer: other_zones, direction: inbound, duration_s: 6}
- {at_s: 56, type: partition, target: 'forwarder_receiving_host:lectures', peer: control_nodes, direction: outbound, duration_s: 5}
- {at_s: 56.3, type: kill, target: global_controller_leader, restart_after_s: 3, disk: empty}
- {at_s: 74, type: partition, target: 'zone:south', peer: other_zones, direction: outbound, duration_s: 18}
pass_criteria: {max_promise_violation_count: 0, max_evicted_session_count: 0, max_roster_convergence_ms: 5000, max_fault_freeze_ms: 14000}
