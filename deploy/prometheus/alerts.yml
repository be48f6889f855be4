# docs/monitoring.md describes the metrics. `promtool test rules alerts_test.yml` tests these rules.
groups:
  - name: galemeet
    rules:
      - alert: GalemeetNoLeader
        expr: absent(galemeet_global_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No global controller leads. Joins and failovers have stopped; running media continues.
          action: Start the global controllers. Restarted ones wait for all 3, or for 4 of 5.

      - alert: GalemeetShardUnavailable
        expr: max by (shard) (galemeet_global_shard_available) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} is down or its addition has stalled. Its meetings take no joins; their media continues.
          action: Start its members, and read their logs. Restarted ones wait for all 3, or for 4 of 5.

      - alert: GalemeetZoneWithoutQuorum
        expr: >-
          sum by (zone) (up{job="galemeet", role="zone-controller"}) < 2
          unless on (zone) (galemeet_global_zone_running == 0 and on (zone) galemeet_global_zone_kbps{kind="present"} == 0)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Zone {{ $labels.zone }} has fewer than 2 zone controllers, so it gets no new meetings.
          action: Restart its zone controllers. They need no disk.

      - alert: GalemeetNoGateway
        expr: galemeet_global_gateways == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No gateway takes meetings, so nobody can join.
          action: Start the gateways, or end their drains.

      - alert: GalemeetZoneWithoutForwarder
        expr: galemeet_global_zone_forwarders == 0 and galemeet_global_zone_running == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Zone {{ $labels.zone }} has no forwarder that takes meetings.
          action: Start its forwarders, or drain the zone if that is intended.

      - alert: GalemeetForwarderUnreachable
        expr: galemeet_global_forwarder_unreachable == 1
        for: 45s
        labels: {severity: critical}
        annotations:
          summary: Clients cannot reach forwarder {{ $labels.forwarder }} in zone {{ $labels.forwarder_zone }}.
          action: Correct its --public-address or the firewall, and restart it.

      - alert: GalemeetStoreNearQuota
        expr: max(galemeet_store_used_bytes / galemeet_store_quota_bytes) > 0.85
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: The store holds over 85% of its quota. Joins continue, but restarts and backups become slow.
          action: Repair the history database, so that the outbox drains.

      - alert: GalemeetStoreDiskNearlyFull
        expr: galemeet_store_disk_free_bytes < galemeet_store_file_bytes + 2^30
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The disk of {{ $labels.instance }} has under 1 GiB beyond the copy of the store that a restart needs. The controller restarts once on a full disk, and stops if it fills again.
          action: Free or add disk space. The store grows while the history database is down.

      - alert: GalemeetWebhookEventsDropped
        expr: sum(increase(galemeet_gateway_webhook_dropped_events_total[1h])) > 0
        labels: {severity: critical}
        annotations:
          summary: Events expired before the webhook's receiver confirmed them.
          action: Save the others with galemeet webhook export, and repair the receiver.

      - alert: GalemeetHistoryGap
        # The second term covers a gateway that finds the gap before its first scrape.
        expr: sum(increase(galemeet_gateway_history_gaps_total[1h]) > 0 or (galemeet_gateway_history_gaps_total unless galemeet_gateway_history_gaps_total offset 1h)) > 0
        labels: {severity: critical}
        annotations:
          summary: The history database has gone back in time, and lacks events that the store has deleted.
          action: Read the period with galemeet audit, and recover the database to a later time if you can.

      - alert: GalemeetJoinsRefused
        expr: sum by (code) (rate(galemeet_gateway_refusals_total{code=~"overloaded|unavailable|outcome_unknown"}[2m])) > 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Clients get the error {{ $labels.code }} more than once a second.
          action: For overloaded, add forwarders or an overflow zone. Otherwise check the global controllers.

      - alert: GalemeetOverflowStartFailed
        expr: increase(galemeet_global_provisioner_failures_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: The command that starts or stops an overflow zone failed.
          action: Read the leader's log for the command's error.

      - alert: GalemeetControllerDown
        expr: >-
          up{job="galemeet", role=~"global-controller|zone-controller"} == 0
          unless on (zone) (galemeet_global_zone_running == 0 and on (zone) galemeet_global_zone_kbps{kind="present"} == 0)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.role }} at {{ $labels.instance }} is down. One more failure may cost a quorum.
          action: Restart or replace it.

      - alert: GalemeetStoreGrowing
        expr: max(galemeet_store_used_bytes / galemeet_store_quota_bytes) > 0.6
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The store holds over 60% of its quota.
          action: Repair the history database if GalemeetEventMaintenanceFails fires too.

      - alert: GalemeetStoreDiskLow
        expr: galemeet_store_disk_free_bytes + galemeet_store_file_bytes < 2 * galemeet_store_quota_bytes + 2^30
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.instance }} could not hold a full store and its copy.
          action: Give the data directory at least 20 GiB.

      - alert: GalemeetWebhookBacklog
        # The range covers a change of the gateway that delivers.
        expr: max(max_over_time(galemeet_gateway_webhook_backlog_age_seconds[1m])) > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The webhook's receiver has not confirmed events that are over 15 minutes old.
          action: Search the gateways' logs for "webhook delivery failed".

      - alert: GalemeetWebhookEventsRejected
        expr: max(max_over_time(galemeet_gateway_webhook_rejected_events[1m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The webhook's receiver keeps rejecting some events.
          action: List them with galemeet webhook rejected. Repair the receiver, or discard them.

      - alert: GalemeetEventMaintenanceFails
        expr: sum(increase(galemeet_gateway_event_maintenance_failures_total[3m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The history database fails. Attendance and the webhook are late, and the store grows.
          action: Search the gateways' logs for "event maintenance failed".

      - alert: GalemeetRecordingsAreNotFinished
        expr: sum(increase(galemeet_gateway_recording_finisher_failures_total[3m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Recordings stay pending, and deleted ones keep their media.
          action: Search the gateways' logs for "cannot finish or delete a recording".

      - alert: GalemeetNodeNotReady
        expr: galemeet_ready == 0 and on (instance) up{role!="forwarder"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.role }} at {{ $labels.instance }} runs but does not serve.
          action: Read its /readyz and its log.

      - alert: GalemeetRepeatedFailovers
        expr: sum(increase(galemeet_global_expired_nodes_total[10m])) > 5
        labels: {severity: warning}
        annotations:
          summary: More than 5 forwarders or gateways were fenced in 10 minutes.
          action: Unless this is a rolling restart, look for a common zone, host or network on the dashboard.

      - alert: GalemeetLeaseExpiries
        expr: increase(galemeet_lease_events_total{kind="expired"}[10m]) > 2
        labels: {severity: warning}
        annotations:
          summary: The lease of {{ $labels.instance }} expires repeatedly, and its media or signaling pauses each time.
          action: Look for CPU starvation or packet loss between it and its zone controllers.

      - alert: GalemeetZoneNearCapacity
        expr: sum by (zone) (galemeet_global_zone_kbps{kind="present"}) / sum by (zone) (galemeet_global_zone_kbps{kind="capacity"}) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Zone {{ $labels.zone }} uses over 80% of its capacity.
          action: Add forwarders. New meetings spill to other zones.

      - alert: GalemeetSlowJoins
        expr: histogram_quantile(0.99, sum by (le) (rate(galemeet_gateway_join_seconds_bucket{resume="false"}[2m]))) > 0.5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The servers need over 500 ms for a join at p99.
          action: If GalemeetSlowStore does not fire too, add gateways.

      - alert: GalemeetSlowStore
        expr: histogram_quantile(0.99, sum by (le) (rate(galemeet_gateway_commit_seconds_bucket[2m]))) > 0.25
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Roster commits need over 250 ms at p99.
          action: Check the store members' disks and the network between them.

      - alert: GalemeetForwarderShedding
        expr: galemeet_forwarder_shedding_loops > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Forwarder {{ $labels.instance }} withholds enhancement layers, and its meetings have not moved.
          action: Add capacity, or check that rebalancing is on.

      - alert: GalemeetForwarderDropsPackets
        expr: rate(galemeet_forwarder_socket_drops_total[2m]) > 10
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The kernel drops packets at the sockets of forwarder {{ $labels.instance }}.
          action: Apply deploy/sysctl.conf, and check that nothing else uses its cores.

      - alert: GalemeetHandshakesFail
        expr: sum by (zone) (rate(galemeet_forwarder_failed_handshakes_total[5m])) > 0.1 * sum by (zone) (rate(galemeet_forwarder_handshakes_total[5m])) + 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 10% of the media handshakes in zone {{ $labels.zone }} fail.
          action: Check the firewall's media ports and the forwarders' public addresses.

      - alert: GalemeetPublicCertificateExpires
        # Automatic renewal usually happens 30 days before the expiry.
        expr: min(galemeet_public_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: A gateway's certificate for clients expires within 14 days. Browsers then refuse to connect.
          action: Replace gateway.tls_certificate_file and gateway.tls_key_file on every gateway.

      - alert: GalemeetCertificateExpires
        expr: min by (role) (galemeet_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: The certificate of a {{ $labels.role }} expires within 30 days. Other nodes then refuse its connections.
          action: Run galemeet rotate certificates, and copy the files to the nodes.

      - alert: GalemeetTURNServerFull
        expr: galemeet_turn_allocations > 0.8 * galemeet_turn_capacity
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The TURN server {{ $labels.instance }} has used 80% of its allocations.
          action: Add servers to turn.servers. A full one refuses members whose networks permit only TLS.

      - alert: GalemeetRecorderMissing
        expr: sum(increase(galemeet_gateway_recorder_placement_failures_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A lesson needed a recorder and got none.
          action: Start or add recorders, or free their disks.

      - alert: GalemeetRecordingBacklog
        expr: min_over_time(galemeet_recorder_backlog_bytes[5m]) > 100e6
        labels: {severity: warning}
        annotations:
          summary: Recordings accumulate on the disk of {{ $labels.instance }}.
          action: Repair the storage of recordings. The recorder's log has the error.
