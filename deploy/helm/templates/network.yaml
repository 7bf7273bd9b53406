# The peers' own names. They must resolve before any peer is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
  labels: {{- include "holdup.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "holdup.labels" . | nindent 4 }}
  ports:
    - {name: events, port: 7420}
    - {name: https, port: 7421}
    - {name: ledger, port: 7422}
---
# The page and the API, from any peer that is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "holdup.labels" . | nindent 4 }}
spec:
  selector: {{- include "holdup.labels" . | nindent 4 }}
  ports:
    - {name: https, port: 7421}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "holdup.labels" . | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- include "holdup.labels" . | nindent 6 }}
  ingress:
    - ports: [{port: events}, {port: https}]
    - ports: [{port: ledger}]
      from:
        - podSelector:
            matchLabels: {{- include "holdup.labels" . | nindent 14 }}
