name: line-falls-back
description: The line of one class falls to 800 kbps per member.
link_classes: {school: {share: 1, downlink_kbps: [20000, 100000], uplink_kbps: [10000, 50000], rtt_ms: [15, 30], jitter_ms: [1, 6], loss_rate: [0.0001, 0.001], base_rate_queue_ms: 50}}
cluster: {zones: [{name: north, role: home, forwarder_count: 2, origin_share: 1}]}
duration_s: 20
meeting_groups: [{name: classes, meeting_count: 1, size: [9, 9, 9], publisher_share: 1, layout_shares: {speaker_with_strip: 1}, arrival_cdf: [[0, 0], [2, 1]]}]
provider_groups: [{name: school, share: 1, shared_queue_ms: 200}]
link_changes: [{type: shared_capacity_curve, target: 'provider:school', kbps_per_active_member: [[8, 20000], [8.1, 800]]}]
pass_criteria: {min_downswitch_count: 8}
