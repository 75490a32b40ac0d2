image:
  # Build it from the release's Containerfile, and push it to your registry.
  repository: troth
  # Default: the chart's appVersion.
  tag: ""
  pullSecrets: []

# Each replica needs the Secret RELEASE-REPLICA with the files of its directory.
replicas: [replica-1, replica-2, replica-3, replica-4, replica-5]

# A ConfigMap with the key federation.json. Default: RELEASE-federation.
federationConfigMap: ""

# The API port of the replicas' addresses. The next one serves other replicas.
port: 7400

# Each replica has a Service of its own, RELEASE-REPLICA, which the other organizations must reach.
service:
  type: LoadBalancer
  annotations: {}

storage:
  # The volumes must honor fsync. Default: the cluster's class.
  className: ""
  dataSize: 200Gi

# The heap is half of the memory limit. A CPU limit would pause a replica at a common deadline.
resources:
  requests: {cpu: 4, memory: 16Gi}
  limits: {memory: 16Gi}

javaOptions: ""
zoneLabel: topology.kubernetes.io/zone
nodeSelector: {}
tolerations: []
