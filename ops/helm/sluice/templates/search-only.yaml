{{- $scaling := .Values.searchOnly.autoscaling }}
{{- $settings := mergeOverwrite (deepCopy .Values.nodes) .Values.searchOnly }}
{{ include "sluice.statefulSet" (dict "root" . "role" "search" "settings" $settings "count" (ternary nil .Values.searchOnly.count $scaling.enabled)) }}
{{- if $scaling.enabled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ include "sluice.name" . }}-search
  labels: {{- include "sluice.labels" . | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ include "sluice.name" . }}-search}
  minReplicas: {{ $scaling.min }}
  maxReplicas: {{ $scaling.max }}
  # The metric that asks for more pods wins.
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: {type: Utilization, averageUtilization: {{ $scaling.targetPercent }}}
    {{- with $scaling.demandMetric }}
    - type: Pods
      pods:
        metric: {name: {{ quote . }}}
        target: {type: AverageValue, averageValue: {{ mul 10 $scaling.targetPercent }}m}
    {{- end }}
  behavior:
    # A new node downloads and warms for minutes, so none is given up in a short lull.
    scaleDown:
      stabilizationWindowSeconds: 600
      policies: [{type: Percent, value: 25, periodSeconds: 60}]
{{- end }}
