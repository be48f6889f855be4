name: undeclared-assembly
description: An undeclared assembly grows over several forwarders. With --cpu-factor 4, its 750 members cost as much as 3,000.
duration_s: 30
cluster: {zones: [{name: north, role: home, forwarder_count: 6, origin_share: 1}]}
meeting_groups:
- {name: assembly, meeting_count: 1, size: [750, 750, 750], publisher_share: 0.004, layout_shares: {speaker_only: 0.75, phone: 0.25}, arrival_cdf: [[0, 0], [24, 1]]}
pass_criteria: {max_refused_session_share: 0, min_smooth_session_share: 0.99}
