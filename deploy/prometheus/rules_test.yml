# promtool test rules deploy/prometheus/rules_test.yml
rule_files: [rules.yml]
evaluation_interval: 15s

tests:
  - name: a culprit alerts once, after a minute, whichever peers are left, until it clears
    interval: 15s
    input_series:
      - series: holdup_incident_seconds{instance="a",job_name="fraud",kind="slow_worker",culprit="worker 37",host="rack4-12"}
        values: 5+15x5 stale
      - series: holdup_incident_seconds{instance="b",job_name="fraud",kind="slow_worker",culprit="worker 37",host="rack4-12"}
        values: 5+15x8 stale
    alert_rule_test:
      - {eval_time: 45s, alertname: HoldupPersistentCulprit}
      - eval_time: 105s
        alertname: HoldupPersistentCulprit
        exp_alerts:
          - exp_labels: {severity: critical, job_name: fraud, kind: slow_worker, culprit: worker 37, host: rack4-12}
            exp_annotations:
              summary: fraud is held up by worker 37 on rack4-12
              description: The verdict has been slow_worker for 1m 50s. Run holdup why.
      - {eval_time: 150s, alertname: HoldupPersistentCulprit}

  - name: missing workers alert only if they stay missing
    interval: 1m
    input_series:
      - series: holdup_missing_workers{instance="a",job_name="fraud"}
        values: 0 3 0 2 2 2
    alert_rule_test:
      - {eval_time: 3m, alertname: HoldupMissingWorkers}
      - eval_time: 5m
        alertname: HoldupMissingWorkers
        exp_alerts:
          - exp_labels: {severity: warning, job_name: fraud}
            exp_annotations:
              summary: fraud lacks the events of 2 of its workers
              description: Its reports are partial, and may miss a culprit. holdup why lists the workers.

  - name: lag alerts when every peer is behind, and not when one is cut off
    interval: 1m
    input_series:
      - series: holdup_report_age_seconds{instance="a",job_name="fraud"}
        values: 1+60x5
      - series: holdup_report_age_seconds{instance="b",job_name="fraud"}
        values: 1 1 1 1 30 90
    alert_rule_test:
      - {eval_time: 3m, alertname: HoldupAnalyzerLag}
      - eval_time: 5m
        alertname: HoldupAnalyzerLag
        exp_alerts:
          - exp_labels: {severity: critical, job_name: fraud}
            exp_annotations:
              summary: The last report of fraud is 1m 30s old
              description: No culprit can be found meanwhile. holdup status says what the next report waits for.

  - name: a lost peer warns, and losing all of them is no silence
    interval: 1m
    input_series:
      - {series: 'holdup_peers{instance="a"}', values: 3x6 stale}
      - {series: 'holdup_peers_ready{instance="a"}', values: 3 2x5 stale}
      - {series: 'holdup_ready{instance="a"}', values: 1x6 stale}
    alert_rule_test:
      - {eval_time: 6m, alertname: HoldupAbsent}
      - eval_time: 6m
        alertname: HoldupPeerDown
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: holdup lacks 1 of its peers
              description: Reports may stop if another fails. Run holdup status.
      - eval_time: 9m
        alertname: HoldupAbsent
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No holdup peer is ready
              description: None of the other alerts can be trusted.
