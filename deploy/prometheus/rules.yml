# Alerts for holdup. Scrape every peer: they all give the same answers, which the rules merge, so that losing a peer
# neither repeats an alert nor ends one. docs/alerts.md explains each.
groups:
  - name: holdup
    rules:
      - alert: HoldupPersistentCulprit
        expr: max by (job_name, kind, culprit, host) (holdup_incident_seconds) >= 60
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.job_name }} is held up by {{ $labels.culprit }}{{ with $labels.host }} on {{ . }}{{ end }}"
          description: "The verdict has been {{ $labels.kind }} for {{ $value | humanizeDuration }}. Run holdup why."

      - alert: HoldupMissingWorkers
        expr: max by (job_name) (holdup_missing_workers) > 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.job_name }} lacks the events of {{ $value }} of its workers"
          description: "Its reports are partial, and may miss a culprit. holdup why lists the workers."

      - alert: HoldupAnalyzerLag
        expr: min by (job_name) (holdup_report_age_seconds) > 11
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "The last report of {{ $labels.job_name }} is {{ $value | humanizeDuration }} old"
          description: "No culprit can be found meanwhile. holdup status says what the next report waits for."

      - alert: HoldupPeerDown
        expr: max(holdup_peers) - max(holdup_peers_ready) > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "holdup lacks {{ $value }} of its peers"
          description: "Reports may stop if another fails. Run holdup status."

      - alert: HoldupAbsent
        expr: absent(holdup_ready == 1)
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "No holdup peer is ready"
          description: "None of the other alerts can be trusted."
