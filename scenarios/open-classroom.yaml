name: open-classroom
description: Half of the students leave their microphones open, some in noisy rooms, while the teachers present slides. Links change, and a forwarder dies during the presentation.
seed: 34
duration_s: 90
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 3, origin_share: 1}
meeting_groups:
- name: classes
  meeting_count: 24
  size: [10, 24, 38]
  publisher_share: 0.3
  open_microphone_share: 0.5
  noisy_microphone_share: 0.2
  layout_shares: {speaker_with_strip: 0.55, speaker_only: 0.25, phone: 0.2}
  arrival_cdf: [[0, 0], [12, 0.9], [60, 1]]
churn: {mean_speaker_change_interval_s: 20}
link_changes:
- {type: random_steps, start_s: 15, end_s: 75, participant_share: 0.2, downlink_kbps: [500, 2500], hold_s: [5, 20], restore_hold_s: [10, 30]}
events:
- {at_s: 20, type: share_screen, spread_s: 10, duration_s: 45}
faults:
- {at_s: 50, type: kill, target: forwarder_with_most_viewers}
pass_criteria: {max_safety_violation_count: 0, max_refused_session_share: 0, min_smooth_session_share: 0.99, min_timely_audio_share: 0.99, min_timely_screen_share: 0.99, min_downswitch_share_within_2s: 1, max_speaker_switch_p99_ms: 1500}
