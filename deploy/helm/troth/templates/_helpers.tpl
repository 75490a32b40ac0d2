{{/* Selects the pods of all replicas. */}}
{{- define "troth.labels" -}}
app.kubernetes.io/name: troth
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "troth.containerSettings" -}}
image: {{ printf "%s:%s" .Values.image.repository (.Values.image.tag | default .Chart.AppVersion) | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
resources: {{- toYaml .Values.resources | nindent 2 }}
{{- end }}
