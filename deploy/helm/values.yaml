# docs/containers.md says how to install this chart.
image:
  repository: braid
  tag: "" # the chart's appVersion
  pullSecrets: []

# Required: three nodes or more, best in three zones. `name` is a value of `zoneLabel`. A zone's nodes
# have the IDs from `firstId` on. Never change a zone's `name` or `firstId`: its volumes go by them.
#   - {name: eu-west-1a, firstId: 101, nodes: 1}
zones: []
zoneLabel: topology.kubernetes.io/zone

# With this, cert-manager issues and renews the certificates. Give Braid an issuer of its own.
# Without it, you make the Secrets RELEASE-node-ID and RELEASE-admin.
#   issuerRef: {kind: Issuer, name: braid}
issuerRef: {}

# The file of rules and quotas. Nodes take a change without a restart.
access: |
  allow admin administer *
  allow admin produce *
  allow admin consume * group *

grpc: false
kafka: false
kafkaConsumers: false

# Pods that write every partitioned copy (docs/partitions.md). Set 2 or more before you create one.
copiers: 0

# Any others of `braid server --help`, such as {replace-after-millis: "120000"}.
settings: {}
javaOpts: ""

storage:
  size: 100Gi
  className: "" # the cluster's default

# Set no limit on CPU: throttling pauses a node for tens of milliseconds at a time.
resources:
  requests: {cpu: "4", memory: 4Gi}
  limits: {memory: 4Gi}

nodeSelector: {}
tolerations: []
priorityClassName: ""
podAnnotations: {}
