name: relayed-assembly
description: An assembly of 400 spans five forwarders in two zones, and a panel takes turns. No node fails. Simulate it with --stall 50ms --cpu-factor 3 for busy hosts.
seed: 54
duration_s: 90
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 3, origin_share: 1}
  - {name: south, role: home, forwarder_count: 2, origin_share: 0}
  inter_zone_rtt_ms: 80
  forwarder_egress_limit_mbps: 200
meeting_groups:
- {name: assembly, meeting_count: 1, size: [400, 400, 400], declared_size: 400, publisher_share: 0.01, layout_shares: {speaker_only: 0.75, phone: 0.25}, arrival_cdf: [[0, 0], [8, 1]]}
churn: {mean_speaker_change_interval_s: 8}
link_changes:
- {type: random_steps, start_s: 10, end_s: 82, participant_share: 0.1, downlink_kbps: [300, 2000], hold_s: [5, 20], restore_hold_s: [10, 30]}
pass_criteria: {max_safety_violation_count: 0, max_refused_session_share: 0, min_smooth_session_share: 0.99, min_downswitch_share_within_2s: 1}
