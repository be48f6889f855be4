name: silent-zone
description: One of three zones stops without closing a connection, as in a power failure.
seed: 43
duration_s: 32
fault_exclusion_ms: 8000
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 3, gateway_count: 2, origin_share: 0.3}
  - {name: south, role: home, forwarder_count: 3, gateway_count: 2, origin_share: 0.4}
  - {name: west, role: home, forwarder_count: 3, gateway_count: 2, origin_share: 0.3}
meeting_groups:
- {name: classes, meeting_count: 40, size: [6, 22, 60], publisher_share: 0.25, layout_shares: {speaker_with_strip: 0.6, speaker_only: 0.4}, arrival_cdf: [[0, 0], [8, 1]]}
faults:
- {at_s: 15, type: pause, target: 'zone:south', duration_s: 12}
pass_criteria: {max_safety_violation_count: 0, min_unaffected_smooth_session_share: 0.97, max_fault_freeze_ms: 8000}
