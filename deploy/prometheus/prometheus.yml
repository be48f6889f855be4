# Start every node with --metrics-address ADDRESS:9900, and list it here.
# The alert rules need the job name and the role and zone labels.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: galemeet
    authorization:
      # The output of galemeet token --metrics.
      credentials: METRICS_TOKEN
    static_configs:
      - labels: {role: global-controller}  # also the members of shards
        targets: ['192.0.2.1:9900', '192.0.2.2:9900', '192.0.2.3:9900']
      - labels: {role: zone-controller, zone: north}
        targets: ['192.0.2.4:9900', '192.0.2.5:9900', '192.0.2.6:9900']
      - labels: {role: gateway, zone: north}
        targets: ['192.0.2.7:9900', '192.0.2.8:9900']
      - labels: {role: forwarder, zone: north}
        targets: ['192.0.2.10:9900', '192.0.2.11:9900']
      - labels: {role: turn, zone: north}
        targets: ['192.0.2.20:9900', '192.0.2.21:9900']
      - labels: {role: recorder}
        targets: ['192.0.2.30:9900']
