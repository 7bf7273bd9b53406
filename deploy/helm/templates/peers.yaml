{{- /* A volume cannot leave its zone, so each zone has a StatefulSet of its own. */}}
{{- $zones := .Values.zones | default (list "") }}
{{- if lt (int .Values.cells) 1 }}{{ fail "cells must be at least 1" }}{{ end }}
{{- range $cell := untilStep 1 (add1 .Values.cells | int) 1 }}
{{- range $place, $zone := $zones }}
{{- $name := include "holdup.set" (list $.Release.Name $cell $zone) }}
{{- with $ }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "holdup.labels" . | nindent 4 }}
spec:
  replicas: {{ div (sub (add .Values.peers (len $zones)) (add1 $place)) (len $zones) }}
  serviceName: {{ .Release.Name }}-peers
  # No peer is ready until most have started.
  podManagementPolicy: Parallel
  # Peers of two releases do not talk to each other, so a rolling update would stop at its first.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "holdup.labels" . | nindent 6 }}
      app.kubernetes.io/component: {{ $name }}
  template:
    metadata:
      labels: {{- include "holdup.labels" . | nindent 8 }}
        app.kubernetes.io/component: {{ $name }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
      priorityClassName: {{ quote .Values.priorityClassName }}
      tolerations: {{ toJson .Values.tolerations }}
      {{- $selector := deepCopy .Values.nodeSelector }}
      {{- if $zone }}{{ $_ := set $selector "topology.kubernetes.io/zone" (toString $zone) }}{{ end }}
      nodeSelector: {{ toJson $selector }}
      {{- if .Values.apartBy }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ .Values.apartBy }}
              labelSelector:
                matchLabels: {{- include "holdup.labels" . | nindent 18 }}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: peer
          image: "{{ required "set image.repository" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
          args:
            - peer
            - --address=$(POD_NAME).{{ include "holdup.domain" . }}:7420
            - --founders={{ include "holdup.founders" (list $ $cell) }}
            {{- if gt (int .Values.cells) 1 }}
            - --cell={{ $cell }}
            - --join={{ include "holdup.founders" (list $ (eq $cell 1 | ternary 2 1)) }}
            {{- end }}
            - --dir=/var/lib/holdup/peer
            - --credentials=/etc/holdup/credentials
            - --tolerate={{ .Values.tolerate }}
            {{- if $zone }}
            - --zone={{ $zone }}
            {{- end }}
            {{- range $option, $value := .Values.options }}
            - {{ printf "--%s=%v" $option (kindIs "float64" $value | ternary (int64 $value) $value) | quote }}
            {{- end }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports:
            - {name: events, containerPort: 7420}
            - {name: https, containerPort: 7421}
            - {name: ledger, containerPort: 7422}
          startupProbe:
            httpGet: {scheme: HTTPS, port: https, path: /healthz}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /healthz}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 2
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/holdup}
            - {name: credentials, mountPath: /etc/holdup/credentials, readOnly: true}
      volumes:
        - name: credentials
          secret: {secretName: {{ quote .Values.credentials }}, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: {{ quote .Values.storage.size }}}
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
{{- end }}
{{- end }}
{{- end }}
