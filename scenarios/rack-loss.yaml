name: rack-loss
description: A rack with a third of a zone's forwarders loses power, and returns. Then a rack loses its path to the controllers and gateways, while its clients still reach it.
seed: 45
duration_s: 55
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 9, origin_share: 1}
meeting_groups:
- {name: classes, meeting_count: 45, size: [10, 24, 38], publisher_share: 0.2, layout_shares: {speaker_only: 0.7, phone: 0.3}, arrival_cdf: [[0, 0], [12, 1]]}
faults:
- {at_s: 20, type: power_loss, target: 'forwarder_rack:north', rack_size: 3, restart_after_s: 8}
- {at_s: 40, type: partition, target: 'forwarder_rack:north', rack_size: 3, peer: control_nodes, duration_s: 8}
pass_criteria: {max_safety_violation_count: 0, max_evicted_session_count: 0, min_smooth_session_share: 0.99, max_fault_freeze_p99_ms: 1500, max_fault_freeze_ms: 3000}
