{{- if .Values.rollGuard }}
{{- $name := printf "sluice.%s.%s" .Release.Namespace .Release.Name }}
# A StatefulSet's roll deletes pods, and only evictions obey a budget. With Parallel it waits just for pods of higher
# numbers. So this holds deletions to the budget too. The roll tries again by itself.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: {{ $name }}
  labels: {{- include "sluice.labels" . | nindent 4 }}
spec:
  # A fault of the guard must not make pods immortal.
  failurePolicy: Ignore
  paramKind: {apiVersion: policy/v1, kind: PodDisruptionBudget}
  matchConstraints:
    namespaceSelector:
      matchLabels: {kubernetes.io/metadata.name: {{ quote .Release.Namespace }}}
    objectSelector:
      matchLabels:
        {{- include "sluice.selector" . | nindent 8 }}
        app.kubernetes.io/component: node
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], operations: [DELETE], resources: [pods]}
  matchConditions:
    - name: serving
      expression: >-
        !has(oldObject.metadata.deletionTimestamp) && has(oldObject.status.conditions)
        && oldObject.status.conditions.exists(c, c.type == 'Ready' && c.status == 'True')
    # kubectl and the garbage collector always name one. The roll's user differs from one cluster to the next.
    - name: not-by-hand
      expression: "!has(request.options.propagationPolicy)"
  validations:
    # Not disruptionsAllowed, which is 0 for a set that is scaled to 0.
    - expression: params.status.currentHealthy > params.status.desiredHealthy || params.status.expectedPods == 0
      message: another Sluice node is not ready, so stopping this one could take shards out of service
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: {{ $name }}
  labels: {{- include "sluice.labels" . | nindent 4 }}
spec:
  policyName: {{ $name }}
  validationActions: [Deny]
  paramRef:
    name: {{ include "sluice.name" . }}
    namespace: {{ quote .Release.Namespace }}
    parameterNotFoundAction: Allow
{{- end }}
