name: random-links-kills
description: Every parameter of the links is random, and their capacity steps every few seconds, also around two kills of a forwarder.
seed: 41
duration_s: 60
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 2, origin_share: 1}
meeting_groups:
- {name: classes, meeting_count: 10, size: [10, 22, 34], publisher_share: 0.3, layout_shares: {speaker_with_strip: 0.4, speaker_only: 0.25, phone: 0.25, gallery_9: 0.1}, arrival_cdf: [[0, 0], [4, 1]]}
link_classes:
  fiber: {share: 0.04, downlink_kbps: [50000, 300000], uplink_kbps: [20000, 100000], rtt_ms: [8, 30], jitter_ms: 1, queue_ms: 50}
  shallow: {share: 0.24, downlink_kbps: [3000, 50000], uplink_kbps: [2000, 10000], rtt_ms: [10, 120], jitter_ms: [0, 12], loss_rate: [0, 0.01], mean_loss_burst_packets: [1, 2], queue_ms: [30, 300]}
  deep: {share: 0.24, downlink_kbps: [3000, 50000], uplink_kbps: [2000, 10000], rtt_ms: [10, 120], jitter_ms: [0, 12], loss_rate: [0, 0.01], mean_loss_burst_packets: [1, 2], queue_ms: [300, 1000]}
  wireless: {share: 0.16, downlink_kbps: [3000, 30000], uplink_kbps: [2000, 8000], rtt_ms: [20, 120], jitter_ms: [10, 25], loss_rate: [0.01, 0.04], mean_loss_burst_packets: [1, 4], queue_ms: [100, 400]}
  distant: {share: 0.16, downlink_kbps: [3000, 20000], uplink_kbps: [2000, 5000], rtt_ms: [120, 300], jitter_ms: [0, 15], loss_rate: [0, 0.005], queue_ms: [100, 400]}
  policed: {share: 0.16, downlink_kbps: [3000, 10000], uplink_kbps: [2000, 4000], rtt_ms: [20, 80], token_bucket_bytes: [10000, 60000], queue_bytes: [6000, 16000]}
link_changes:
- {type: random_steps, start_s: 6, end_s: 55, participant_share: 1, downlink_kbps: [150, 2500], hold_s: [4.1, 6], restore_hold_s: [4.1, 6]}
faults:
- {at_s: 20, type: kill, target: forwarder_with_most_viewers, restart_after_s: 5}
- {at_s: 42, type: kill, target: forwarder_with_most_viewers, restart_after_s: 5}
pass_criteria: {max_safety_violation_count: 0, max_downswitch_less_fault_freeze_ms: 2000}
