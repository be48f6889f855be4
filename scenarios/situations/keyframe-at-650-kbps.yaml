name: keyframe-at-650-kbps
description: Large keyframes from a narrow uplink reach viewers at about 650 kbps.
duration_s: 30
cluster: {zones: [{name: north, role: home, forwarder_count: 2, origin_share: 1}]}
meeting_groups: [{name: classes, meeting_count: 6, size: [4, 4, 4], publisher_share: 0, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [4, 1]]}]
link_classes:
  host: {share: 0, downlink_kbps: 100000, uplink_kbps: 100000, rtt_ms: 10, queue_ms: 100}
  viewer: {share: 1, uplink_kbps: 5000, downlink_kbps: [620, 700], rtt_ms: [20, 60], jitter_ms: 4, queue_ms: 250}
media: {keyframe_size_ratio: 10, frame_size_variation: 0.4}
churn: {rejoins_per_participant_minute: 2, rejoin_delay_s: [1, 2]}
link_changes: [{type: step, target: 'host:classes', at_s: 0, uplink_kbps: [800, 1100], queue_ms: 300}]
