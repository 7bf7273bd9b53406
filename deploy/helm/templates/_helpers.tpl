{{- define "holdup.labels" -}}
app.kubernetes.io/name: holdup
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "holdup.domain" -}}
{{ .Release.Name }}-peers.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The StatefulSet of a cell's zone. It takes the release's name, the cell's number and the zone, which may be empty. */}}
{{- define "holdup.set" -}}
{{- $cell := index . 1 | int }}
{{- list (first .) (gt $cell 1 | ternary (printf "cell%d" $cell) "") (last .) | compact | join "-" | lower | replace "_" "-" | replace "." "-" }}
{{- end }}

{{/* It takes the chart's context and a cell's number. */}}
{{- define "holdup.founders" -}}
{{- $cell := last . }}
{{- with $top := first . }}
{{- $zones := .Values.zones | default (list "") }}
{{- $count := add1 (mul 2 .Values.tolerate) | int }}
{{- if lt (int .Values.peers) $count }}{{ fail (printf "peers must be at least %d" $count) }}{{ end }}
{{- range $peer := until $count }}
{{- $set := include "holdup.set" (list $top.Release.Name $cell (index $zones (mod $peer (len $zones)))) }}
{{- if $peer }},{{ end }}{{ $set }}-{{ div $peer (len $zones) }}.{{ include "holdup.domain" $top }}:7420
{{- end }}
{{- end }}
{{- end }}
