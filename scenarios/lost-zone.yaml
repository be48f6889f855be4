name: lost-zone
description: One of two home zones is destroyed. The operator declares it lost, and a forwarder of the other fails meanwhile.
seed: 42
duration_s: 50
fault_exclusion_ms: 6000
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 4, gateway_count: 2, origin_share: 0.6}
  - {name: south, role: home, forwarder_count: 3, gateway_count: 2, origin_share: 0.4}
meeting_groups:
- {name: classes, meeting_count: 40, size: [6, 22, 60], publisher_share: 0.25, layout_shares: {speaker_with_strip: 0.6, speaker_only: 0.4}, arrival_cdf: [[0, 0], [8, 1]]}
cluster_changes:
- {at_s: 22, type: remove_lost_zone, zone: south}
faults:
- {at_s: 15, type: kill, target: 'zone:south'}
- {at_s: 26, type: kill, target: forwarder_with_most_viewers, restart_after_s: 3}
pass_criteria: {max_safety_violation_count: 0, min_unaffected_smooth_session_share: 0.97, max_fault_freeze_p50_ms: 1500, max_fault_freeze_ms: 6000}
