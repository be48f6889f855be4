name: lively-galleries
description: Classes discuss in galleries. Nearly all cameras and many microphones are on, and the speaker changes every few seconds.
seed: 52
duration_s: 60
cluster:
  zones:
  - {name: north, role: home, forwarder_count: 2, origin_share: 1}
meeting_groups:
- name: classes
  meeting_count: 8
  size: [10, 18, 28]
  publisher_share: 0.9
  open_microphone_share: 0.6
  noisy_microphone_share: 0.3
  layout_shares: {gallery_25: 0.35, gallery_9: 0.35, speaker_with_strip: 0.2, phone: 0.1}
  arrival_cdf: [[0, 0], [8, 1]]
churn: {mean_speaker_change_interval_s: 3, camera_toggles_per_participant_minute: 0.2, page_changes_per_participant_minute: 0.5, rejoins_per_participant_minute: 0.3, rejoin_delay_s: [1, 5]}
pass_criteria: {max_safety_violation_count: 0, max_refused_session_share: 0, min_smooth_session_share: 0.99, max_speaker_switch_p99_ms: 1500}
