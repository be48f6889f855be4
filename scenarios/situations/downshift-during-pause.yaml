name: downshift-during-pause
description: Links fall while the meeting's gateway is paused.
duration_s: 14
cluster: {zones: [{name: north, role: home, forwarder_count: 1, origin_share: 1}]}
meeting_groups: [{name: classes, meeting_count: 1, size: [10, 10, 10], publisher_share: 1, layout_shares: {speaker_with_strip: 1}, arrival_cdf: [[0, 0], [2, 1]]}]
link_classes: {cable: {share: 1, downlink_kbps: 20000, uplink_kbps: 10000, rtt_ms: 30, queue_ms: 200}}
link_changes: [{type: random_steps, start_s: 7.2, end_s: 9, participant_share: 0.8, downlink_kbps: [450, 800], hold_s: 10, restore_hold_s: 30}]
faults: [{at_s: 7, type: pause, target: gateway_with_most_meetings, duration_s: 6}]
pass_criteria: {min_downswitch_count: 4, min_downswitch_share_within_2s: 1}
