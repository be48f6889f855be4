name: halved-narrow-links
description: Links of about 1 Mbps lose half of their capacity, to a weaker signal or to a download.
seed: 53
duration_s: 60
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 2, origin_share: 1}
meeting_groups:
- {name: classes, meeting_count: 8, size: [10, 24, 38], publisher_share: 0.3, layout_shares: {speaker_with_strip: 0.5, speaker_only: 0.25, phone: 0.15, gallery_9: 0.1}, arrival_cdf: [[0, 0], [6, 1]]}
churn: {mean_speaker_change_interval_s: 20}
link_classes:
  teacher: {share: 0, downlink_kbps: 100000, uplink_kbps: 20000, rtt_ms: [10, 35], jitter_ms: 2, base_rate_queue_ms: 50}
  weak_signal: &narrow {share: 0.5, downlink_kbps: [900, 1200], uplink_kbps: [800, 2000], rtt_ms: [30, 100], jitter_ms: [4, 12], loss_rate: [0.001, 0.01], base_rate_queue_ms: [150, 300]}
  download: {<<: *narrow}
link_changes:
- {type: random_steps, target: 'link_class:weak_signal', start_s: 10, end_s: 52, downlink_kbps: [450, 600], hold_s: [5, 10], restore_hold_s: [6, 12]}
- {type: tcp_cross_traffic, target: 'link_class:download', congestion_control: cubic, start_s: 10, end_s: 58, on_s: [5, 10], off_s: [6, 20]}
pass_criteria: {max_safety_violation_count: 0, min_downswitch_count: 200, min_downswitch_share_within_2s: 1}
