{{- /* The pods of one StatefulSet would share their Secret, and each could then sign for a majority. */ -}}
{{- range $replica := .Values.replicas }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $replica }}
  labels: {{- include "troth.labels" $ | nindent 4 }}
spec:
  replicas: 1
  serviceName: {{ $.Release.Name }}-{{ $replica }}
  # Otherwise an upgrade would restart all replicas at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels:
      {{- include "troth.labels" $ | nindent 6 }}
      app.kubernetes.io/component: {{ $replica | quote }}
  template:
    metadata:
      labels:
        {{- include "troth.labels" $ | nindent 8 }}
        app.kubernetes.io/component: {{ $replica | quote }}
    spec:
      automountServiceAccountToken: false
      # A Service's variables could be taken for the command's own TROTH_ settings.
      enableServiceLinks: false
      imagePullSecrets: {{- toYaml $.Values.image.pullSecrets | nindent 8 }}
      nodeSelector: {{- toYaml $.Values.nodeSelector | nindent 8 }}
      tolerations: {{- toYaml $.Values.tolerations | nindent 8 }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "troth.labels" $ | nindent 18 }}
      topologySpreadConstraints:
        - topologyKey: {{ $.Values.zoneLabel | quote }}
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "troth.labels" $ | nindent 14 }}
      initContainers:
        - name: configure
          {{- include "troth.containerSettings" $ | nindent 10 }}
          command:
            - bash
            - -euc
            - |
              cd /etc/troth
              install --mode=600 /run/troth/replica/{node.json,member.json,tls.pem,tls-key.pem} /run/troth/federation/federation.json .
              ln --symbolic --force --no-target-directory /var/lib/troth data
              # A rotation writes its key to this volume, so the Secret's keys are copied only once.
              if [ ! -d signing-keys ]; then
                install -D --mode=600 --target-directory=new-signing-keys /run/troth/replica/[0-9a-f]*.pem
                sync new-signing-keys/* new-signing-keys
                mv new-signing-keys signing-keys
              fi
          volumeMounts:
            - {name: identity, mountPath: /etc/troth}
            - {name: replica, mountPath: /run/troth/replica, readOnly: true}
            - {name: federation, mountPath: /run/troth/federation, readOnly: true}
      containers:
        - name: troth
          {{- include "troth.containerSettings" $ | nindent 10 }}
          command: [troth, node, --config, /etc/troth/node.json]
          # The JVM writes a crash report here.
          workingDir: /etc/troth
          env:
            - name: TROTH_JAVA_OPTIONS
              value: {{ printf "-XX:MaxRAMPercentage=50 -XX:+UseCompressedOops %s" $.Values.javaOptions | trim | quote }}
            - {name: TROTH_FEDERATION, value: /etc/troth/federation.json}
            - {name: XDG_STATE_HOME, value: /etc/troth/client-state}
          ports:
            - {name: api, containerPort: {{ $.Values.port }}}
            - {name: peer, containerPort: {{ add1 $.Values.port }}}
          # A new replica opens its API only after it has reached another, which can take long.
          startupProbe:
            httpGet: {scheme: HTTPS, port: api, path: /health/live}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 43200
          livenessProbe:
            httpGet: {scheme: HTTPS, port: api, path: /health/live}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: api, path: /health/ready}
            periodSeconds: 2
            timeoutSeconds: 2
          volumeMounts:
            - {name: identity, mountPath: /etc/troth}
            - {name: data, mountPath: /var/lib/troth}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: replica
          secret: {secretName: {{ $.Release.Name }}-{{ $replica }}, defaultMode: 288}
        - name: federation
          configMap: {name: {{ $.Values.federationConfigMap | default (printf "%s-federation" $.Release.Name) | quote }}}
        - name: temporary
          emptyDir: {}
  # The membership record on the identity volume must outlive the data.
  volumeClaimTemplates:
    {{- range $name, $size := dict "identity" "1Gi" "data" $.Values.storage.dataSize }}
    - metadata: {name: {{ $name }}}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: {{ $size | quote }}}
    {{- end }}
{{- end }}
