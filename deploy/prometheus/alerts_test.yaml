# Run with: promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 5s
tests:
  - name: A gateway is down only if no hub hears it
    interval: 5s
    input_series:
      - {series: 'serinth_cluster_member_up{node="hub/0", member="gateway/1", role="gateway"}', values: 0x10}
      - {series: 'serinth_cluster_member_up{node="hub/1", member="gateway/1", role="gateway"}', values: 1x10}
      - {series: 'serinth_cluster_member_up{node="hub/0", member="gateway/2", role="gateway"}', values: 0x10}
      - {series: 'serinth_cluster_member_up{node="hub/1", member="gateway/2", role="gateway"}', values: 0x10}
    alert_rule_test:
      - eval_time: 30s
        alertname: SerinthGatewayDown
        exp_alerts:
          - exp_labels: {severity: warning, member: gateway/2}
            exp_annotations: {summary: gateway/2 is down., runbook: "docs/runbook.md#gateway_down"}
  - name: Drops that two hubs export give one alert, and a restart gives none
    interval: 5s
    input_series:
      - {series: 'serinth_forward_copies_total{instance="a", node="gateway/1", outcome="dropped"}', values: 0+5x10}
      - {series: 'serinth_forward_copies_total{instance="b", node="gateway/1", outcome="dropped"}', values: 0+5x10}
      - {series: 'serinth_forward_copies_total{instance="a", node="gateway/2", outcome="dropped"}', values: 9x3 0x6}
    alert_rule_test:
      - eval_time: 30s
        alertname: SerinthReportsDropped
        exp_alerts:
          - exp_labels: {severity: warning, node: gateway/1}
            exp_annotations: {summary: gateway/1 is dropping reports., runbook: "docs/runbook.md#reports_dropped"}
