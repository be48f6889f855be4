name: breakout-faults
description: A gateway, a forwarder and a zone fail while classes open, use and close breakout rooms. The lecture spans forwarders.
seed: 44
duration_s: 65
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 4, gateway_count: 2, origin_share: 0.4}
  - {name: south, role: home, forwarder_count: 4, gateway_count: 2, origin_share: 0.3}
  - {name: west, role: home, forwarder_count: 4, gateway_count: 2, origin_share: 0.3}
  forwarder_egress_limit_mbps: 100
meeting_groups:
- {name: classes, meeting_count: 8, size: [8, 12, 16], publisher_share: 0.5, open_microphone_share: 0.5, noisy_microphone_share: 0.3, layout_shares: {phone: 1}, arrival_cdf: [[0, 0], [6, 1]]}
- {name: lecture, meeting_count: 1, size: [130, 130, 130], declared_size: 130, publisher_share: 0.05, layout_shares: {phone: 1}, arrival_cdf: [[0, 0], [6, 1]]}
churn: {rejoins_per_participant_minute: 0.3, rejoin_delay_s: [1, 3], hand_toggles_per_participant_minute: 1, mean_speaker_change_interval_s: 10, dropped_acknowledgement_share: 0.05}
events:
- {type: open_rooms, at_s: 12, spread_s: 8, duration_s: 30, room_size: 4}
faults:
- {at_s: 15, type: kill, target: gateway_with_most_meetings}
- {at_s: 27, type: kill, target: forwarder_with_most_viewers}
- {at_s: 44, type: partition, target: 'zone:west', peer: other_zones, duration_s: 8}
pass_criteria: {max_refused_session_share: 0}
