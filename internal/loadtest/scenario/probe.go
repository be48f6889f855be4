package scenario

// OverflowProbe is one publisher and one viewer on clean links. Its cluster is not used.
var OverflowProbe = Source{FileName: "overflow probe", Text: `
name: overflow-probe
duration_s: 5
cluster:
  zones: [{name: any, role: home, forwarder_count: 1, origin_share: 1}]
link_classes:
  clean: {share: 1, downlink_kbps: 100000, uplink_kbps: 100000, rtt_ms: 10, jitter_ms: 0, loss_rate: 0, mean_loss_burst_packets: 1, queue_ms: 100}
meeting_groups:
- {name: probe, meeting_count: 1, size: [2, 2, 2], publisher_share: 0.5, layout_shares: {speaker_only: 1}, arrival_cdf: [[0, 0], [0.001, 1]]}
`}
