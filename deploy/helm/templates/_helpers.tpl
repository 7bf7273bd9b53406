{{- define "holdup.labels" -}}
app.kubernetes.io/name: holdup
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "holdup.domain" -}}
{{ .Release.Name }}-peers.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The StatefulSet of a zone. It takes the release's name and the zone, which may be empty. */}}
{{- define "holdup.set" -}}
{{ compact . | join "-" | lower | replace "_" "-" | replace "." "-" }}
{{- end }}

{{- define "holdup.founders" -}}
{{- $zones := .Values.zones | default (list "") }}
{{- $count := add1 (mul 2 .Values.tolerate) | int }}
{{- if lt (int .Values.peers) $count }}{{ fail (printf "peers must be at least %d" $count) }}{{ end }}
{{- range $peer := until $count }}
{{- $set := include "holdup.set" (list $.Release.Name (index $zones (mod $peer (len $zones)))) }}
{{- if $peer }},{{ end }}{{ $set }}-{{ div $peer (len $zones) }}.{{ include "holdup.domain" $ }}:7420
{{- end }}
{{- end }}
