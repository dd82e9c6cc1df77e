groups:
  - name: serinth
    rules:
      - alert: SerinthHubUnreachable
        expr: up{job="serinth"} == 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Prometheus cannot scrape the hub at {{ $labels.instance }}."
          runbook: docs/runbook.md#hub_down
      - alert: SerinthHubDown
        expr: max by (member) (serinth_cluster_member_up{role="hub"}) == 0
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.member }} is down."
          runbook: docs/runbook.md#hub_down
      - alert: SerinthAggregatorDown
        expr: max by (member) (serinth_cluster_member_up{role="aggregator"}) == 0
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.member }} is down."
          runbook: docs/runbook.md#aggregator_down
      - alert: SerinthGatewayDown
        expr: max by (member) (serinth_cluster_member_up{role="gateway"}) == 0
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} is down."
          runbook: docs/runbook.md#gateway_down
      - alert: SerinthNoLeader
        expr: min(serinth_cluster_alerts{name="no_leader"}) > 0
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "No hub knows a leader, so cues cannot be fired."
          runbook: docs/runbook.md#no_leader
      - alert: SerinthShardUnavailable
        expr: min(serinth_cluster_alerts{name="shard_unavailable"}) > 0
        for: 5s
        labels: {severity: critical}
        annotations:
          summary: "A shard has no majority, so totals are paused."
          runbook: docs/runbook.md#shard_unavailable
      - alert: SerinthEvacuation
        expr: max(serinth_cluster_alerts{name="evacuation"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "The evacuation look is on."
          runbook: docs/runbook.md#evacuation
      - alert: SerinthNodeProblem
        expr: min(serinth_cluster_alerts{name="node_problem"}) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "A node is up but not ready; see serinth cluster status."
          runbook: docs/runbook.md#node_problem
      - alert: SerinthSectionDark
        expr: max(serinth_cluster_alerts{name="section_dark"}) > 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "A section is dark; see serinth bands readiness."
          runbook: docs/runbook.md#section_dark
      - alert: SerinthClockError
        expr: max by (node) (serinth_clock_error_seconds) > 0.005 or max by (node) (serinth_clock_synchronized) == 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.node }} is uncertain or not synchronised."
          runbook: docs/runbook.md#clock_error
      - alert: SerinthFramesMissing
        expr: max by (node) (increase(serinth_transmit_tile_packets_total{outcome="missing"}[30s])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Frames reach {{ $labels.node }} too late to send."
          runbook: docs/runbook.md#frames_missing
      - alert: SerinthReportsDropped
        expr: max by (node) (increase(serinth_forward_copies_total{outcome="dropped"}[30s])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is dropping reports."
          runbook: docs/runbook.md#reports_dropped
      - alert: SerinthDiskFailing
        expr: max by (node) (increase(serinth_consensus_failed_writes_total[30s])) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} cannot write to its disk."
          runbook: docs/runbook.md#disk-failing-or-slow
      - alert: SerinthNodeSlow
        expr: max by (node) (serinth_consensus_delay_seconds) > 0.05
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The disk or the link of {{ $labels.node }} is slow."
          runbook: docs/runbook.md#disk-failing-or-slow
      - alert: SerinthForgedReports
        expr: max by (node) (increase(serinth_ingest_verdicts_total{verdict="bad_mac"}[1m])) > 100
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} receives reports with wrong keys."
          runbook: docs/runbook.md#refused-credentials
      - alert: SerinthTokensRefused
        expr: max by (node) (increase(serinth_api_refused_total{reason=~"token|role"}[1m])) > 10
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} receives requests with a wrong token."
          runbook: docs/runbook.md#refused-credentials
