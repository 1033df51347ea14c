apiVersion: v1
kind: Service
metadata:
  name: {{ include "sluice.name" . }}
  labels: {{- include "sluice.labels" . | nindent 4 }}
  annotations: {{- toYaml .Values.service.annotations | nindent 4 }}
spec:
  type: {{ .Values.service.type }}
  selector: {{- include "sluice.selector" . | nindent 4 }}
  ports:
    - {name: https, port: {{ .Values.ports.https }}, targetPort: https}
---
# Nodes call each other by these names, and Prometheus finds them here. Both must reach a node that is not ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "sluice.name" . }}-nodes
  labels: {{- include "sluice.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "sluice.selector" . | nindent 4 }}
  ports:
    - {name: https, port: {{ .Values.ports.https }}, targetPort: https}
    - {name: transport, port: {{ .Values.ports.transport }}, targetPort: transport}
{{- if .Values.networkPolicy }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ include "sluice.name" . }}
  labels: {{- include "sluice.labels" . | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- include "sluice.selector" . | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: https}]
    - ports: [{port: transport}]
      from:
        - podSelector:
            matchLabels: {{- include "sluice.selector" . | nindent 14 }}
{{- end }}
