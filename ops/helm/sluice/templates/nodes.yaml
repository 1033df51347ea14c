{{ include "sluice.statefulSet" (dict "root" . "role" "node" "settings" .Values.nodes "count" .Values.nodes.count) }}
---
# A node is not ready while stopping another could take a shard out of service.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ include "sluice.name" . }}
  labels: {{- include "sluice.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "sluice.selector" . | nindent 6 }}
      app.kubernetes.io/component: node
