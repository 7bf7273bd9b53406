{{- if .Capabilities.APIVersions.Has "monitoring.coreos.com/v1" }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ merge (include "holdup.labels" . | fromYaml) .Values.prometheus.labels | toJson }}
spec:
  selector:
    matchLabels: {{- include "holdup.labels" . | nindent 6 }}
  podMetricsEndpoints:
    - port: https
      scheme: https
      interval: 5s
      honorLabels: true  # or a job's own label `namespace` would be renamed
      authorization:
        credentials: {name: {{ quote .Values.credentials }}, key: reader.token}
      tlsConfig:
        serverName: {{ include "holdup.founders" (list $ 1) | splitList ":" | first }}
        ca:
          secret: {name: {{ quote .Values.credentials }}, key: ca.pem}
      relabelings:
        - {targetLabel: job, replacement: "holdup/{{ .Release.Namespace }}/{{ .Release.Name }}"}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name }}
  labels: {{ merge (include "holdup.labels" . | fromYaml) .Values.prometheus.labels | toJson }}
spec: {{ .Files.Get "files/rules.yml" | fromYaml | toJson }}
{{- end }}
