rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: a healthy fleet raises no alert
    interval: 1m
    input_series:
      - {series: 'galemeet_global_leader{instance="a"}', values: 1x10}
      - {series: 'galemeet_global_leader{instance="b"}', values: 0x10}
      - {series: 'up{job="galemeet", role="zone-controller", zone="north", instance="a"}', values: 1x10}
      - {series: 'up{job="galemeet", role="zone-controller", zone="north", instance="b"}', values: 1x10}
      - {series: 'galemeet_gateway_refusals_total{code="invalid_token"}', values: 0+600x10}
      - {series: 'galemeet_global_expired_nodes_total', values: 0 0 1x8}
      - {series: 'galemeet_global_zone_kbps{zone="north", kind="present"}', values: 70x10}
      - {series: 'galemeet_global_zone_kbps{zone="north", kind="capacity"}', values: 100x10}
      - {series: 'galemeet_global_zone_kbps{zone="stopped", kind="present"}', values: 0x10}
      - {series: 'galemeet_global_zone_kbps{zone="stopped", kind="capacity"}', values: 0x10}
      - {series: 'galemeet_gateway_join_seconds_bucket{resume="false", le="0.064"}', values: 0+600x10}
      - {series: 'galemeet_gateway_join_seconds_bucket{resume="false", le="+Inf"}', values: 0+600x10}
      - {series: 'galemeet_forwarder_handshakes_total{zone="north"}', values: 0+600x10}
      - {series: 'galemeet_forwarder_failed_handshakes_total{zone="north"}', values: 0+6x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}

  - name: every alert fires
    interval: 1m
    input_series:
      - {series: 'galemeet_global_leader{instance="a"}', values: 0x10}
      - {series: 'up{job="galemeet", role="zone-controller", zone="north", instance="a"}', values: 1x10}
      - {series: 'up{job="galemeet", role="zone-controller", zone="north", instance="b"}', values: 0x10}
      - {series: 'galemeet_gateway_refusals_total{code="overloaded"}', values: 0+600x10}
      - {series: 'galemeet_global_provisioner_failures_total', values: 0 0 1x8}
      - {series: 'galemeet_global_expired_nodes_total', values: 0+1x10}
      - {series: 'galemeet_lease_events_total{kind="expired"}', values: 0+1x10}
      - {series: 'galemeet_global_zone_kbps{zone="north", kind="present"}', values: 85x10}
      - {series: 'galemeet_global_zone_kbps{zone="north", kind="capacity"}', values: 100x10}
      - {series: 'galemeet_gateway_join_seconds_bucket{resume="false", le="1.024"}', values: 0+600x10}
      - {series: 'galemeet_gateway_join_seconds_bucket{resume="false", le="+Inf"}', values: 0+600x10}
      - {series: 'galemeet_gateway_commit_seconds_bucket{le="0.512"}', values: 0+600x10}
      - {series: 'galemeet_gateway_commit_seconds_bucket{le="+Inf"}', values: 0+600x10}
      - {series: 'galemeet_forwarder_shedding_loops', values: 1x10}
      - {series: 'galemeet_forwarder_socket_drops_total', values: 0+6000x10}
      - {series: 'galemeet_forwarder_handshakes_total{zone="north"}', values: 0+600x10}
      - {series: 'galemeet_forwarder_failed_handshakes_total{zone="north"}', values: 0+300x10}
      - {series: 'galemeet_certificate_expiry_timestamp_seconds{role="gateway"}', values: 86400x10}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 10m
        exp_samples: [{labels: '{}', value: 14}]
