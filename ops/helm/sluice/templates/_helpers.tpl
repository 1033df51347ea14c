{{/* A pod's name must leave room for "-search-", its number and a revision's hash. */}}
{{- define "sluice.name" -}}
{{- if gt (len .Release.Name) 40 }}{{ fail "the release's name may have 40 characters at most" }}{{ end -}}
{{ .Release.Name }}
{{- end }}

{{- define "sluice.selector" -}}
app.kubernetes.io/name: sluice
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "sluice.labels" -}}
{{ include "sluice.selector" . }}
app.kubernetes.io/version: {{ .Chart.AppVersion | quote }}
app.kubernetes.io/managed-by: {{ .Release.Service }}
{{- end }}

{{/* Each pod has a name under it. */}}
{{- define "sluice.domain" -}}
{{ include "sluice.name" . }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "sluice.container" -}}
{{- if kindIs "float64" .Values.image.tag }}{{ fail "quote image.tag, since YAML reads 1.10 as the number 1.1" }}{{ end -}}
image: {{ printf "%s:%s" (required "set image.repository to where you pushed the image" .Values.image.repository) (.Values.image.tag | default .Chart.AppVersion | toString) | quote }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}
