# promtool test rules deploy/prometheus/rules_test.yml
rule_files: [rules.yml]
evaluation_interval: 15s

tests:
  - name: harm alerts once, after a minute, whatever the verdict says and whichever peers are left, until it clears
    interval: 15s
    input_series:
      - series: holdup_harmed_seconds{instance="a",job_name="fraud"}
        values: 5+15x7 stale
      - series: holdup_harmed_seconds{instance="b",job_name="fraud"}
        values: 5+15x7 stale _ _ 170 185 0x4
      - series: holdup_paging_seconds{instance="a",job_name="fraud"}
        values: _x4 65+15x3 stale
      - series: holdup_paging_seconds{instance="b",job_name="fraud"}
        values: _x4 65+15x3 stale _ _ 170 185 stale
      - series: holdup_incident_seconds{instance="b",job_name="fraud",kind="slow_worker",culprit="worker 37",host="rack4-12"}
        values: 5+15x5 stale
      - series: holdup_incident_seconds{instance="b",job_name="fraud",kind="starved",culprit="the input"}
        values: _x6 95 110 stale
    alert_rule_test:
      - {eval_time: 45s, alertname: HoldupPersistentCulprit}
      - eval_time: 60s
        alertname: HoldupPersistentCulprit
        exp_alerts:
          - exp_labels: {severity: critical, job_name: fraud}
            exp_annotations:
              summary: "fraud is held up: slow_worker, worker 37 on rack4-12"
              description: It has been slower or stopped for 1m 5s. Run holdup why, with its name as --job.
      - eval_time: 105s
        alertname: HoldupPersistentCulprit
        exp_alerts:
          - exp_labels: {severity: critical, job_name: fraud}
            exp_annotations:
              summary: "fraud is held up: starved, the input"
              description: It has been slower or stopped for 1m 50s. Run holdup why, with its name as --job.
      - eval_time: 150s  # no peer answers
        alertname: HoldupPersistentCulprit
        exp_alerts:
          - exp_labels: {severity: critical, job_name: fraud}
            exp_annotations:
              summary: fraud is held up
              description: It has been slower or stopped for 1m 50s. Run holdup why, with its name as --job.
      - {eval_time: 195s, alertname: HoldupPersistentCulprit}

  - name: a harmed job alerts without a culprit, and names none until it is confirmed
    interval: 1m
    input_series:
      - {series: 'holdup_harmed_seconds{instance="a",job_name="fraud"}', values: 0 60 120}
      - {series: 'holdup_paging_seconds{instance="a",job_name="fraud"}', values: _ 60 120}
      - {series: 'holdup_incident_seconds{instance="a",job_name="fraud",kind="slow_worker",culprit="worker 3"}', values: _ 2 62}
      - {series: 'holdup_incident_lead{instance="a",job_name="fraud"}', values: _ 1 0}
      - {series: 'holdup_incident_advice{job_name="fraud",op="join",advice="Restart it.",link="http://a/#at=1"}', values: _ _ 1}
    alert_rule_test:
      - eval_time: 1m
        alertname: HoldupPersistentCulprit
        exp_alerts:
          - exp_labels: {severity: critical, job_name: fraud}
            exp_annotations:
              summary: fraud is held up
              description: It has been slower or stopped for 1m 0s. Run holdup why, with its name as --job.
      - eval_time: 2m
        alertname: HoldupPersistentCulprit
        exp_alerts:
          - exp_labels: {severity: critical, job_name: fraud}
            exp_annotations:
              summary: "fraud is held up: slow_worker, worker 3"
              description: >-
                It has been slower or stopped for 2m 0s. The operator is join. Restart it. It began at http://a/#at=1 .
                Run holdup why, with its name as --job.

  - name: a dearer stage that keeps up is only a warning
    interval: 1m
    input_series:
      - {series: 'holdup_harmed_seconds{instance="a",job_name="fraud"}', values: 0x10}
      - {series: 'holdup_health{instance="a",job_name="fraud",state="slower"}', values: 1x10}
    alert_rule_test:
      - {eval_time: 9m, alertname: HoldupPersistentCulprit}
      - eval_time: 9m
        alertname: HoldupSlowerButKeepingUp
        exp_alerts:
          - exp_labels: {severity: warning, job_name: fraud}
            exp_annotations:
              summary: fraud keeps up with its input, but a stage is slower than it used to be
              description: holdup why names the stage. If that is as intended, run holdup accept.

  - name: a dead peer's last word does not page again when a scrape is missed
    interval: 15s
    input_series:
      - series: holdup_harmed_seconds{instance="a",job_name="fraud"}
        values: 65 80 stale
      - series: holdup_harmed_seconds{instance="b",job_name="fraud"}
        values: 65 80 95 0 0 stale 0
      - series: holdup_paging_seconds{instance="a",job_name="fraud"}
        values: 65 80 stale
      - series: holdup_paging_seconds{instance="b",job_name="fraud"}
        values: 65 80 95 stale
    alert_rule_test:
      - {eval_time: 75s, alertname: HoldupPersistentCulprit}

  - name: a job that vanished alerts, and says so
    interval: 1m
    input_series:
      - {series: 'holdup_harmed_seconds{instance="a",job_name="a \"b\""}', values: 0 60}
      - {series: 'holdup_paging_seconds{instance="a",job_name="a \"b\""}', values: _ 60}
      - {series: 'holdup_silent{instance="a",job_name="a \"b\""}', values: 0 1}
    alert_rule_test:
      - eval_time: 1m
        alertname: HoldupPersistentCulprit
        exp_alerts:
          - exp_labels: {severity: critical, job_name: a "b"}
            exp_annotations:
              summary: 'a "b" is held up: no worker is sending events'
              description: It has been slower or stopped for 1m 0s. Run holdup why, with its name as --job.

  - name: a standing finding never alerts
    interval: 1m
    input_series:
      - {series: 'holdup_harmed_seconds{instance="a",job_name="fraud"}', values: 0x60}
      - {series: 'holdup_standing_finding{instance="a",job_name="fraud",kind="skew",culprit="worker 3"}', values: 1x60}
      - {series: 'holdup_verdict{instance="a",job_name="fraud",kind="skew"}', values: 1x60}
      - {series: 'holdup_ready{instance="a"}', values: 1x60}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[1h])', eval_time: 1h, exp_samples: []}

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

  - name: a job that has vanished warns and does not page
    interval: 1m
    input_series:
      - {series: 'holdup_vanished{instance="a",job_name="fraud"}', values: 0 1 1 1}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="fraud"}', values: 0 0 0 0}
    alert_rule_test:
      - {eval_time: 1m, alertname: HoldupJobVanished}
      - {eval_time: 3m, alertname: HoldupPersistentCulprit}
      - eval_time: 3m
        alertname: HoldupJobVanished
        exp_alerts:
          - exp_labels: {severity: warning, job_name: fraud}
            exp_annotations:
              summary: fraud has gone silent, and nobody has said how it ended
              description: It may have been stopped on purpose. holdup why says more. Start it with holdup run to tell a stop from a crash.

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
              description: Only early answers can name a culprit meanwhile. holdup status says what the next report waits for.

  - name: shedding warns for ten minutes
    interval: 1m
    input_series:
      - {series: 'holdup_slices_shed_total{instance="a"}', values: 0 0 70x15}
    alert_rule_test:
      - eval_time: 3m
        alertname: HoldupOverloaded
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: holdup is overloaded, and analyses only part of each second
              description: holdup status names the job. Add peers, or record fewer events.
      - {eval_time: 14m, alertname: HoldupOverloaded}

  - name: a window that could not be analysed warns for ten minutes
    interval: 1m
    input_series:
      - {series: 'holdup_windows_unanalysed_total{instance="a"}', values: 0 0 1x15}
    alert_rule_test:
      - eval_time: 3m
        alertname: HoldupWindowsNotAnalysed
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: holdup could not analyse some windows
              description: Their reports have no verdict, and say why. If they were too large, give the peers more memory.
      - {eval_time: 14m, alertname: HoldupWindowsNotAnalysed}

  - name: a full disk warns until it has room
    interval: 1m
    input_series:
      - {series: 'holdup_peers_full{instance="a"}', values: 0 1 1 1 0}
    alert_rule_test:
      - eval_time: 3m
        alertname: HoldupDiskFull
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The disk is full on 1 of holdup's peers
              description: Events may be lost if another peer fails. holdup status says which.
      - {eval_time: 4m, alertname: HoldupDiskFull}

  - name: credentials that need attention warn, but not while their files are being copied
    interval: 1m
    input_series:
      - {series: 'holdup_credentials_problem{instance="a"}', values: 0 1 0 1x7}
      - {series: 'holdup_credentials_problem{instance="b"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 7m, alertname: HoldupCredentialsNeedAttention}
      - eval_time: 9m
        alertname: HoldupCredentialsNeedAttention
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: The certificate of a expires soon, or its new credentials cannot be used
              description: Run holdup status against that peer, which says which.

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

  - name: clusters are judged apart
    interval: 1m
    input_series:
      - {series: 'up{job="holdup-a",instance="a"}', values: 1x9}
      - {series: 'holdup_ready{job="holdup-a",instance="a"}', values: 1x9}
      - {series: 'holdup_peers{job="holdup-a",instance="a"}', values: 3x9}
      - {series: 'holdup_peers_ready{job="holdup-a",instance="a"}', values: 3x9}
      - {series: 'holdup_report_age_seconds{job="holdup-a",instance="a",job_name="fraud"}', values: 1x9}
      - {series: 'holdup_ready{job="holdup-b",instance="b"}', values: 1x9}
      - {series: 'holdup_peers{job="holdup-b",instance="b"}', values: 3x9}
      - {series: 'holdup_peers_ready{job="holdup-b",instance="b"}', values: 2x9}
      - {series: 'holdup_report_age_seconds{job="holdup-b",instance="b",job_name="fraud"}', values: 60x9}
      - {series: 'holdup_ready{job="holdup-unready",instance="c"}', values: 0x9}
      - {series: 'up{job="holdup-dead",instance="d"}', values: 0x9}
    promql_expr_test:
      - expr: count by (alertname, job) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="HoldupPeerDown",job="holdup-b"}', value: 1}
          - {labels: '{alertname="HoldupAnalyzerLag",job="holdup-b"}', value: 1}
          - {labels: '{alertname="HoldupAbsent",job="holdup-unready"}', value: 1}
          - {labels: '{alertname="HoldupAbsent",job="holdup-dead"}', value: 1}

  - name: an incident that strikes many jobs has one alert before their own, and counts each job once
    interval: 1m
    input_series:
      - {series: 'holdup_harmed_seconds{instance="a",job_name="0"}', values: 30 30}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="1"}', values: 30 30}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="2"}', values: 30 30}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="3"}', values: 30 30}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="4"}', values: 30 30}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="5"}', values: 30 30}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="6"}', values: 30 30}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="7"}', values: 30 30}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="8"}', values: 30 30}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="9"}', values: 30 30}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="10"}', values: 30 30}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="11"}', values: 30 30}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="12"}', values: 30 30}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="13"}', values: 30 30}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="14"}', values: 30 30}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="15"}', values: 30 30}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="16"}', values: 30 30}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="17"}', values: 30 30}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="18"}', values: 30 30}
      - {series: 'holdup_harmed_seconds{instance="b",job_name="0"}', values: 30 30}
      - {series: 'holdup_harmed_seconds{instance="b",job_name="19"}', values: 0 30}
    alert_rule_test:
      - {eval_time: 0m, alertname: HoldupManyJobsHeldUp}
      - {eval_time: 1m, alertname: HoldupPersistentCulprit}
      - eval_time: 1m
        alertname: HoldupManyJobsHeldUp
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: 20 jobs are held up at once
              description: Look for what they share. The label host of holdup_incident_seconds shows their culprits' machines.

  - name: a breach pages at its stated time, once, with the job's labels and the culprit, through an outage of holdup
    interval: 15s
    input_series:
      - {series: 'holdup_harmed_seconds{instance="a",pod="p",job_name="fraud"}', values: 5 20 35 stale}
      - {series: 'holdup_harmed_seconds{instance="b",job_name="fraud"}', values: 5 20 35 50 stale _ 95 0 stale}
      - {series: 'holdup_paging_seconds{instance="a",pod="p",job_name="fraud",kind="skew",host="h1"}', values: _ 20 35 stale}
      - {series: 'holdup_paging_seconds{instance="b",job_name="fraud",kind="skew",host="h1"}', values: _ 20 35 50 stale _ 95 stale}
      - {series: 'holdup_job_labels{instance="a",pod="p",job_name="fraud",tier="1",owner="{{ pay }} \"x\""}', values: 1 1 1 stale}
      - {series: 'holdup_job_labels{instance="b",job_name="fraud",tier="1",owner="{{ pay }} \"x\""}', values: 1 1 1 1 stale _ 1 1 stale}
      - {series: 'holdup_objectives_for_seconds{instance="b",job_name="fraud"}', values: 10x3 stale _ 10 10 stale}
      - {series: 'holdup_objective_met{instance="b",job_name="fraud",objective="latency"}', values: 0x3 stale}
      - {series: 'holdup_objective_met{instance="b",job_name="fraud",objective="backlog"}', values: 0x3 stale}
      - {series: 'holdup_objective_met{instance="b",job_name="fraud",objective="progress"}', values: 1x3 stale}
    alert_rule_test:
      - {eval_time: 0s, alertname: HoldupPersistentCulprit}
      - eval_time: 15s
        alertname: HoldupPersistentCulprit
        exp_alerts:
          - exp_labels: {severity: critical, job_name: fraud, kind: skew, host: h1, tier: 1, owner: '{{ pay }} "x"'}
            exp_annotations:
              summary: fraud is held up
              description: >-
                It has been harmed for 20s, and does not meet its objective for backlog or latency.
                Run holdup why, with its name as --job.
      - {eval_time: 105s, alertname: HoldupPersistentCulprit}
      - {eval_time: 135s, alertname: HoldupPersistentCulprit}  # no peer answers
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertname="HoldupPersistentCulprit"}[5m])
        eval_time: 3m
        exp_samples:
          - labels: >-
              {alertname="HoldupPersistentCulprit",alertstate="firing",severity="critical",job_name="fraud",
              kind="skew",host="h1",tier="1",owner="{{ pay }} \"x\""}
            value: 6

  - name: a stated time of over a minute replaces the minute, in an outage of holdup too
    interval: 1m
    input_series:
      - {series: 'holdup_harmed_seconds{instance="a",job_name="fraud"}', values: 0 60 120 180 stale}
      - {series: 'holdup_objectives_for_seconds{instance="a",job_name="fraud"}', values: 600x3 stale}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="HoldupPersistentCulprit"}[10m])', eval_time: 9m, exp_samples: []}

  - name: peers that disagree about the culprit give one page, and other labels of theirs do not repeat it
    interval: 1m
    input_series:
      - {series: 'holdup_harmed_seconds{instance="a",zone="a",job_name="fraud"}', values: 70}
      - {series: 'holdup_harmed_seconds{instance="b",zone="b",job_name="fraud"}', values: 60}
      - {series: 'holdup_paging_seconds{instance="a",zone="a",job_name="fraud",kind="skew"}', values: 70}
      - {series: 'holdup_paging_seconds{instance="b",zone="b",job_name="fraud",kind="unknown"}', values: 60}
    promql_expr_test:
      - expr: count by (kind, zone) (ALERTS{alertname="HoldupPersistentCulprit"})
        eval_time: 0m
        exp_samples: [{labels: '{kind="skew"}', value: 1}]

  - name: a job's warnings have its labels
    interval: 1m
    input_series:
      - {series: 'holdup_job_labels{instance="a",job_name="fraud",tier="1"}', values: 1x11}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="fraud"}', values: 0x11}
      - {series: 'holdup_health{instance="a",job_name="fraud",state="slower"}', values: 1x11}
      - {series: 'holdup_vanished{instance="a",job_name="fraud"}', values: 1x11}
      - {series: 'holdup_missing_workers{instance="a",job_name="fraud"}', values: 1x11}
      - {series: 'holdup_failed_checkpoints{instance="a",job_name="fraud"}', values: 2x11}
      - {series: 'holdup_objective_limit{instance="a",job_name="fraud",objective="backlog"}', values: 9x11}
      - {series: 'holdup_harmed_seconds{instance="a",job_name="well"}', values: 0x11}
      - {series: 'holdup_failed_checkpoints{instance="a",job_name="well"}', values: 1x11}
      - {series: 'holdup_objective_limit{instance="a",job_name="well",objective="backlog"}', values: 9x11}
      - {series: 'holdup_objective_met{instance="a",job_name="well",objective="backlog"}', values: 1x11}
    promql_expr_test:
      - expr: count by (alertname, job_name, tier) (ALERTS{alertstate="firing",severity="warning"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="HoldupSlowerButKeepingUp",job_name="fraud",tier="1"}', value: 1}
          - {labels: '{alertname="HoldupJobVanished",job_name="fraud",tier="1"}', value: 1}
          - {labels: '{alertname="HoldupMissingWorkers",job_name="fraud",tier="1"}', value: 1}
          - {labels: '{alertname="HoldupCheckpointsFailing",job_name="fraud",tier="1"}', value: 1}
          - {labels: '{alertname="HoldupObjectiveNotMeasured",job_name="fraud",tier="1"}', value: 1}

  - name: jobs that wait their turn raise no alert, and those that stay refused raise one
    interval: 30s
    input_series:
      - {series: 'holdup_refused_jobs{instance="a"}', values: 900 0 0 40 40 40 40 0}
      - {series: 'holdup_refused_jobs{instance="b"}', values: 700 0 0 39 40 40 40 0}
    alert_rule_test:
      - {eval_time: 1m, alertname: HoldupJobsRefused}
      - eval_time: 3m
        alertname: HoldupJobsRefused
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: holdup has no room for 40 jobs, which run unwatched
              description: holdup status names them, and says what is short. Add peers or cores.
      - {eval_time: 4m, alertname: HoldupJobsRefused}

  - name: a cell that has no ready peer, or that is not scraped, pages
    interval: 1m
    input_series:
      - {series: 'holdup_ready{instance="a"}', values: 1x12}
      - {series: 'holdup_cells{instance="a"}', values: 2x12}
      - {series: 'holdup_cells_lost{instance="a"}', values: 0x12}
      - {series: 'holdup_peers{instance="a",cell="1"}', values: 3x12}
      - {series: 'holdup_peers_ready{instance="a",cell="1"}', values: 3x12}
      - {series: 'holdup_peers{instance="d",cell="2"}', values: 3x7 stale}
      - {series: 'holdup_peers_ready{instance="d",cell="2"}', values: 3 3 0 0 0 3 3 3 stale}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="HoldupCellLost"}', eval_time: 1m, exp_samples: []}
      - {expr: &cell_pages 'count(ALERTS{alertname="HoldupCellLost",alertstate="firing"})', eval_time: 4m, exp_samples: [{value: 1}]}
      - {expr: *cell_pages, eval_time: 7m, exp_samples: []}
      - {expr: *cell_pages, eval_time: 10m, exp_samples: [{value: 1}]}

  - name: a lost cell pages once, and a small cell beside a large one lacks no peers
    interval: 1m
    input_series:
      - {series: 'holdup_ready{instance="a"}', values: 1x9}
      - {series: 'holdup_ready{instance="d"}', values: 1x9}
      - {series: 'holdup_ready{instance="e"}', values: 0x9}
      - {series: 'holdup_cells_lost{instance="a"}', values: 0 0 0 1x6}
      - {series: 'holdup_cells_lost{instance="d"}', values: 0 0 0 1x6}
      - {series: 'holdup_cells_lost{instance="e"}', values: 2x9}
      - {series: 'holdup_peers{instance="a",cell="1"}', values: 6x9}
      - {series: 'holdup_peers_ready{instance="a",cell="1"}', values: 6x9}
      - {series: 'holdup_peers{instance="d",cell="2"}', values: 3x9}
      - {series: 'holdup_peers_ready{instance="d",cell="2"}', values: 2x9}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="HoldupCellLost"}', eval_time: 2m, exp_samples: []}
      - expr: count by (alertname, cell) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="HoldupCellLost"}', value: 1}
          - {labels: '{alertname="HoldupPeerDown",cell="2"}', value: 1}
