# Alerts for holdup. Scrape every peer: several tell of each job, and the rules merge them, so that losing a peer
# neither repeats an alert nor ends one. Give each cluster a scrape job of its own, whose name begins with "holdup".
# docs/reference/metrics.md explains each alert.
groups:
  - name: holdup
    rules:
      # One series for each job, with the labels that it has given itself. The job's alerts below take them from here.
      # If your scrape job gives each peer other labels of its own, add those to both lists of `without`.
      - record: holdup:job_labels
        expr: >-
          max without (instance, pod) (holdup_job_labels)
          or on (job, job_name) max without (instance, pod) (last_over_time(holdup_job_labels[2m]))
          or on (job, job_name) group by (job, job_name)
          (last_over_time(holdup_harmed_seconds[3m]) or holdup_harmed_seconds or holdup_vanished or holdup_missing_workers)

      # The peers say when harm should page, and keep its labels `kind` and `host` as they were then. So a verdict that
      # changes does not page again. The look-back carries the alert over a short outage of holdup itself. It is of the
      # merged value, or a dead peer's last word would count.
      # The summary names a culprit only once that is confirmed.
      - alert: HoldupPersistentCulprit
        expr: >-
          topk by (job, job_name) (1,
          max by (job, job_name, kind, host) (holdup_paging_seconds)
          or (last_over_time((max by (job, job_name, kind, host) (holdup_paging_seconds))[2m:5s])
          and on (job, job_name) last_over_time((max by (job, job_name) (holdup_harmed_seconds))[2m:5s]) > 0
          unless on (job, job_name) holdup_harmed_seconds))
          * on (job, job_name) group_right (kind, host) holdup:job_labels
        labels:
          severity: critical
        annotations:
          summary: >-
            {{ $labels.job_name }} is held up
            {{- with printf "topk(1, holdup_incident_seconds{job=%q,job_name=%q} unless on (job, job_name, instance) holdup_incident_lead == 1)" $labels.job $labels.job_name | query }}
            {{- with first . }}: {{ label "kind" . }}, {{ label "culprit" . }}
            {{- with label "host" . }} on {{ . }}{{ end }}{{ end }}
            {{- else }}{{ if printf "holdup_silent{job=%q,job_name=%q} == 1" $labels.job $labels.job_name | query -}}
            : no worker is sending events{{ end }}{{ end }}
          description: >-
            {{ with printf "max by (objective) (holdup_objective_met{job=%q,job_name=%q}) == 0" $labels.job $labels.job_name | query -}}
            It has been harmed for {{ $value | humanizeDuration }}, and does not meet its objective for
            {{- range $i, $each := sortByLabel "objective" . }}{{ if $i }} or{{ end }} {{ label "objective" $each }}{{ end }}.
            {{- else -}}
            It has been slower or stopped for {{ $value | humanizeDuration }}.{{ end }}
            {{- with printf "topk(1, holdup_incident_advice{job=%q,job_name=%q})" $labels.job $labels.job_name | query }}
            {{- with first . }}{{ with label "op" . }} The operator is {{ . }}.{{ end }}
            {{ label "advice" . }} It began at {{ label "link" . }} .{{ end }}{{ end }}
            Run holdup why, with its name as --job.

      - alert: HoldupManyJobsHeldUp
        expr: count by (job) (max by (job, job_name) (holdup_harmed_seconds) >= 30) >= 20
        labels:
          severity: critical
        annotations:
          summary: "{{ $value }} jobs are held up at once"
          description: "Look for what they share. The label host of holdup_incident_seconds shows their culprits' machines."

      - alert: HoldupSlowerButKeepingUp
        expr: >-
          (max by (job, job_name) (holdup_health{state="slower"}) == 1
          and max by (job, job_name) (holdup_harmed_seconds) == 0)
          * on (job, job_name) group_right () holdup:job_labels
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.job_name }} keeps up with its input, but a stage is slower than it used to be"
          description: "holdup why names the stage. If that is as intended, run holdup accept."

      - alert: HoldupObjectiveNotMeasured
        expr: >-
          group by (job, job_name) (holdup_objective_limit unless holdup_objective_met)
          * on (job, job_name) group_right () holdup:job_labels
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "An objective of {{ $labels.job_name }} has never been measured"
          description: "It pages on the harm that holdup measures meanwhile. holdup why says what the job must record."

      # They are no harm while all the job's objectives are met, but a restart would lose its work.
      - alert: HoldupCheckpointsFailing
        expr: >-
          (max by (job, job_name) (holdup_failed_checkpoints) >= 2
          and max by (job, job_name) (holdup_harmed_seconds) == 0)
          * on (job, job_name) group_right () holdup:job_labels
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "The last {{ $value }} checkpoints of {{ $labels.job_name }} have failed"
          description: "It meets its objectives, but a restart would lose its work. Run holdup why."

      - alert: HoldupJobVanished
        expr: (max by (job, job_name) (holdup_vanished) == 1) * on (job, job_name) group_right () holdup:job_labels
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.job_name }} has gone silent, and nobody has said how it ended"
          description: "It may have been stopped on purpose. holdup why says more. Start it with holdup run to tell a stop from a crash."

      - alert: HoldupMissingWorkers
        expr: (max by (job, job_name) (holdup_missing_workers) > 0) * on (job, job_name) group_right () holdup:job_labels
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.job_name }} lacks the events of {{ $value }} of its workers"
          description: "Its reports are partial, and may miss a culprit. holdup why lists the workers."

      - alert: HoldupAnalyzerLag
        expr: min by (job, job_name) (holdup_report_age_seconds) > 11
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "The last report of {{ $labels.job_name }} is {{ $value | humanizeDuration }} old"
          description: "Only early answers can name a culprit meanwhile. holdup status says what the next report waits for."

      - alert: HoldupOverloaded
        expr: sum by (job) (increase(holdup_slices_shed_total[10m])) > 0
        labels:
          severity: warning
        annotations:
          summary: "holdup is overloaded, and analyses only part of each second"
          description: "holdup status names the job. Add peers, or record fewer events."

      - alert: HoldupJobsRefused
        expr: sum by (job) (max by (job, cell) (holdup_refused_jobs)) > 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "holdup has no room for {{ $value }} jobs, which run unwatched"
          description: "holdup status names them, and says what is short. Add peers or cores."

      - alert: HoldupWindowsNotAnalysed
        expr: sum by (job) (increase(holdup_windows_unanalysed_total[10m])) > 0
        labels:
          severity: warning
        annotations:
          summary: "holdup could not analyse some windows"
          description: "Their reports have no verdict, and say why. If they were too large, give the peers more memory."

      # A peer that is itself cut off is not ready, and has no say.
      - alert: HoldupCellLost
        expr: >-
          (
            max by (job) (holdup_cells_lost and on (job, instance) holdup_ready == 1) > 0
            or count by (job) (max by (job, cell) (holdup_peers_ready) == 0)
            or max by (job) (holdup_cells) > count by (job) (count by (job, cell) (holdup_peers))
          ) and on (job) holdup_ready == 1
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "A cell of holdup does not answer, has no ready peer or is not scraped, so its jobs may be unwatched"
          description: "The other cells' jobs are not affected. holdup status names the cell and its peers."

      - alert: HoldupPeerDown
        expr: max by (job, cell) (holdup_peers) - max by (job, cell) (holdup_peers_ready) > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "holdup lacks {{ $value }} of its peers"
          description: "Reports may stop if another fails. Run holdup status."

      - alert: HoldupDiskFull
        expr: max by (job, cell) (holdup_peers_full) > 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "The disk is full on {{ $value }} of holdup's peers"
          description: "Events may be lost if another peer fails. holdup status says which."

      - alert: HoldupCredentialsNeedAttention
        expr: max by (job, instance) (holdup_credentials_problem) > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires soon, or its new credentials cannot be used"
          description: "Run holdup status against that peer, which says which."

      - alert: HoldupAbsent
        expr: >-
          max by (job) (holdup_ready) == 0
          or (max by (job) (up{job=~"holdup.*"}) unless on (job) holdup_ready)
          or (absent(holdup_ready) unless on () up{job=~"holdup.*"})
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "No holdup peer is ready"
          description: "None of the other alerts can be trusted."
