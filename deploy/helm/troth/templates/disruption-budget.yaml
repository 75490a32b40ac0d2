apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "troth.labels" . | nindent 4 }}
spec:
  minAvailable: {{ sub (len .Values.replicas) 1 }}
  selector:
    matchLabels: {{- include "troth.labels" . | nindent 6 }}
