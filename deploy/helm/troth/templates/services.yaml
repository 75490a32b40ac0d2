{{- range $replica := .Values.replicas }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-{{ $replica }}
  labels: {{- include "troth.labels" $ | nindent 4 }}
  annotations: {{- toYaml $.Values.service.annotations | nindent 4 }}
spec:
  type: {{ $.Values.service.type }}
  # A replica becomes ready only after it has reached the others.
  publishNotReadyAddresses: true
  selector:
    {{- include "troth.labels" $ | nindent 4 }}
    app.kubernetes.io/component: {{ $replica | quote }}
  ports:
    - {name: api, port: {{ $.Values.port }}, targetPort: api}
    - {name: peer, port: {{ add1 $.Values.port }}, targetPort: peer}
{{- end }}
