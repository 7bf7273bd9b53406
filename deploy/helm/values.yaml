# deploy/helm/README.md explains how to install and upgrade.

image:
  repository: ""  # where you pushed the image that scripts/image made
  tag: ""         # the chart's appVersion by default
  pullSecrets: []

# The name of a Secret that holds the files of the `peer` directory from `holdup credentials`.
credentials: holdup-peer

# Each cell has so many peers, and an etcd of its own. Cells can be added later, but not removed.
cells: 1
peers: 3
# How many peers may fail at once. 2 needs five peers. The chart chooses the founders by it, so do not change it later.
tolerate: 1
# Values of the nodes' label topology.kubernetes.io/zone. With three or more, any one zone may be lost. The peers are
# dealt out in this order, so it cannot be changed later.
zones: []
clusterDomain: cluster.local

# A peer keeps to its memory limit by itself.
resources:
  requests: {cpu: "1", memory: 2Gi}
  limits: {memory: 2Gi}
storage:
  size: 24Gi     # the three budgets below, and 2 GiB more at least
  className: ""  # every write is synced, so choose SSDs
# Further options of `holdup peer`.
options:
  listen: 0.0.0.0  # "::" where pods have IPv6 addresses
  segment-bytes: 8GB
  incident-bytes: 8GB
  report-bytes: 4GB

# Peers are kept apart by this label of their nodes. An empty one lets them share a node, whose loss may then lose events.
apartBy: kubernetes.io/hostname
nodeSelector: {}
tolerations: []
priorityClassName: ""

# A PodMonitor and a PrometheusRule are made if the Prometheus Operator is installed. It may select them by these labels.
prometheus:
  labels: {}
