name: household-link-halves
description: A household's link of about 1.2 Mbps halves beside a download.
duration_s: 24
cluster: {zones: [{name: north, role: home, forwarder_count: 2, origin_share: 1}]}
meeting_groups: [{name: classes, meeting_count: 8, size: [3, 3, 3], publisher_share: 0.6, layout_shares: {speaker_only: 0.4, phone: 0.3, speaker_with_strip: 0.3}, arrival_cdf: [[0, 0], [4, 1]]}]
link_classes:
  host: {share: 0, downlink_kbps: 100000, uplink_kbps: 100000, rtt_ms: 10, queue_ms: 100}
  viewer: {share: 1, uplink_kbps: 5000, downlink_kbps: [1100, 1400], rtt_ms: [25, 70], jitter_ms: [2, 8], loss_rate: [0.0005, 0.005], base_rate_queue_ms: [60, 300]}
link_changes:
- {type: tcp_cross_traffic, congestion_control: cubic, target: 'link_class:viewer', start_s: 6}
- {type: step, target: 'link_class:viewer', at_s: 14, downlink_kbps: [560, 720]}
