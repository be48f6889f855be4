rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy fleet raises no alert
    interval: 1m
    input_series:
      - {series: 'galemeet_global_leader{instance="a"}', values: 1x40}
      - {series: 'galemeet_global_leader{instance="b"}', values: 0x40}
      - {series: 'up{job="galemeet", role="zone-controller", zone="north", instance="a"}', values: 1x40}
      - {series: 'up{job="galemeet", role="zone-controller", zone="north", instance="b"}', values: 1x40}
      - {series: 'galemeet_gateway_refusals_total{code="invalid_token"}', values: 0+600x40}
      - {series: 'galemeet_global_expired_nodes_total', values: 0 0 1x38}
      - {series: 'galemeet_global_zone_kbps{zone="north", kind="present"}', values: 70x40}
      - {series: 'galemeet_global_zone_kbps{zone="north", kind="capacity"}', values: 100x40}
      - {series: 'galemeet_global_zone_kbps{zone="stopped", kind="present"}', values: 0x40}
      - {series: 'galemeet_global_zone_kbps{zone="stopped", kind="capacity"}', values: 0x40}
      - {series: 'galemeet_gateway_join_seconds_bucket{resume="false", le="0.064"}', values: 0+600x40}
      - {series: 'galemeet_gateway_join_seconds_bucket{resume="false", le="+Inf"}', values: 0+600x40}
      - {series: 'galemeet_forwarder_handshakes_total{zone="north"}', values: 0+600x40}
      - {series: 'galemeet_forwarder_failed_handshakes_total{zone="north"}', values: 0+6x40}
      # The certificates expire in 15 and 31 days.
      - {series: 'galemeet_public_certificate_expiry_timestamp_seconds', values: 1296000x40}
      - {series: 'galemeet_certificate_expiry_timestamp_seconds{role="gateway"}', values: 2678400x40}
      - {series: 'galemeet_global_gateways', values: 2x40}
      - {series: 'galemeet_global_shard_available{shard="1"}', values: 1x40}
      - {series: 'galemeet_global_zone_forwarders{zone="north"}', values: 2x40}
      - {series: 'galemeet_global_zone_running{zone="north"}', values: 1x40}
      - {series: 'galemeet_global_zone_forwarders{zone="stopped"}', values: 0x40}
      - {series: 'galemeet_global_zone_running{zone="stopped"}', values: 0x40}
      - {series: 'galemeet_global_forwarder_unreachable{forwarder="f1"}', values: 0x40}
      - {series: 'galemeet_store_used_bytes', values: 4e9x40}
      - {series: 'galemeet_store_file_bytes', values: 5e9x40}
      - {series: 'galemeet_store_quota_bytes', values: 8.6e9x40}
      - {series: 'galemeet_store_disk_free_bytes', values: 2e10x40}
      - {series: 'galemeet_gateway_webhook_backlog_age_seconds', values: 200x40}
      - {series: 'galemeet_gateway_webhook_dropped_events_total', values: 0x40}
      - {series: 'galemeet_gateway_webhook_rejected_events', values: 0x40}
      - {series: 'galemeet_gateway_history_gaps_total', values: 0x40}
      - {series: 'galemeet_ready{instance="a"}', values: 1x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 35m, exp_samples: []}

  - name: every alert fires
    interval: 1m
    input_series:
      - {series: 'galemeet_global_leader{instance="a"}', values: 0x40}
      - {series: 'up{job="galemeet", role="zone-controller", zone="north", instance="a"}', values: 1x40}
      - {series: 'up{job="galemeet", role="zone-controller", zone="north", instance="b"}', values: 0x40}
      - {series: 'galemeet_gateway_refusals_total{code="overloaded"}', values: 0+600x40}
      - {series: 'galemeet_global_provisioner_failures_total', values: 0x30 1x10}
      - {series: 'galemeet_global_expired_nodes_total', values: 0+1x40}
      - {series: 'galemeet_lease_events_total{kind="expired"}', values: 0+1x40}
      - {series: 'galemeet_global_zone_kbps{zone="north", kind="present"}', values: 85x40}
      - {series: 'galemeet_global_zone_kbps{zone="north", kind="capacity"}', values: 100x40}
      - {series: 'galemeet_gateway_join_seconds_bucket{resume="false", le="1.024"}', values: 0+600x40}
      - {series: 'galemeet_gateway_join_seconds_bucket{resume="false", le="+Inf"}', values: 0+600x40}
      - {series: 'galemeet_gateway_commit_seconds_bucket{le="0.512"}', values: 0+600x40}
      - {series: 'galemeet_gateway_commit_seconds_bucket{le="+Inf"}', values: 0+600x40}
      - {series: 'galemeet_forwarder_shedding_loops', values: 1x40}
      - {series: 'galemeet_forwarder_socket_drops_total', values: 0+6000x40}
      - {series: 'galemeet_forwarder_handshakes_total{zone="north"}', values: 0+600x40}
      - {series: 'galemeet_forwarder_failed_handshakes_total{zone="north"}', values: 0+300x40}
      # The certificates expire in 13 and 29 days.
      - {series: 'galemeet_public_certificate_expiry_timestamp_seconds', values: 1123200x40}
      - {series: 'galemeet_certificate_expiry_timestamp_seconds{role="gateway"}', values: 2505600x40}
      - {series: 'galemeet_global_gateways', values: 0x40}
      - {series: 'galemeet_global_shard_available{shard="1"}', values: 0x40}
      - {series: 'galemeet_global_zone_forwarders{zone="north"}', values: 0x40}
      - {series: 'galemeet_global_zone_running{zone="north"}', values: 1x40}
      - {series: 'galemeet_global_forwarder_unreachable{forwarder="f1", forwarder_zone="north"}', values: 1x40}
      - {series: 'galemeet_store_used_bytes', values: 8e9x40}
      - {series: 'galemeet_store_file_bytes', values: 8e9x40}
      - {series: 'galemeet_store_quota_bytes', values: 8.6e9x40}
      - {series: 'galemeet_store_disk_free_bytes', values: 8e9x40}
      - {series: 'galemeet_gateway_webhook_backlog_age_seconds', values: 1000x40}
      - {series: 'galemeet_gateway_webhook_dropped_events_total', values: 0+1x40}
      - {series: 'galemeet_gateway_webhook_rejected_events', values: 1x40}
      - {series: 'galemeet_gateway_history_gaps_total', values: 1x40}
      - {series: 'galemeet_gateway_event_maintenance_failures_total', values: 0+1x40}
      - {series: 'galemeet_gateway_recording_finisher_failures_total', values: 0+1x40}
      - {series: 'galemeet_ready{instance="a"}', values: 0x40}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 35m
        exp_samples: [{labels: '{}', value: 30}]
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="critical", alertname=~"GalemeetNoGateway|GalemeetZoneWithoutForwarder|GalemeetStoreDiskNearlyFull"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="GalemeetNoGateway"}', value: 1}
          - {labels: '{alertname="GalemeetZoneWithoutForwarder"}', value: 1}
          - {labels: '{alertname="GalemeetStoreDiskNearlyFull"}', value: 1}
    alert_rule_test:
      - alertname: GalemeetForwarderUnreachable
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, forwarder: f1, forwarder_zone: north}
            exp_annotations:
              summary: Clients cannot reach forwarder f1 in zone north.
              action: Correct its --public-address or the firewall, and restart it.

  - name: a stopped overflow zone raises no alert
    interval: 1m
    input_series:
      - {series: 'galemeet_global_leader', values: 1x40}
      - {series: 'up{job="galemeet", role="zone-controller", zone="spare", instance="a"}', values: 0x40}
      - {series: 'galemeet_global_zone_running{zone="spare"}', values: 0x40}
      - {series: 'galemeet_global_zone_kbps{zone="spare", kind="present"}', values: 0x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 35m, exp_samples: []}

  - name: an empty store on a formatted disk of 20 GiB raises no alert
    interval: 1m
    input_series:
      - {series: 'galemeet_global_leader', values: 1x40}
      - {series: 'galemeet_store_file_bytes', values: 1e6x40}
      - {series: 'galemeet_store_quota_bytes', values: 8589934592x40}
      - {series: 'galemeet_store_disk_free_bytes', values: 19.3e9x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 35m, exp_samples: []}
