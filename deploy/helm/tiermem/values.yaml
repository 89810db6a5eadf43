# docs/operations/kubernetes.md has the installation steps.

image:
  # Required. Build the image from deploy/Dockerfile.
  repository: ""
  # The default is the appVersion of the chart.
  tag: ""
  pullSecrets: []

# At least five. Drain a node before you lower the count.
replicas: 5

# Creates the cluster on the first five nodes. Turn it off to run `tiermem restore` instead.
init: true

# Required. A Secret with the files from `tiermem init --credentials`.
credentialsSecret: ""

tls:
  # A Secret with tls.crt, tls.key and ca.crt from your own CA, as cert-manager writes it.
  secret: ""
  # The DNS name that identifies the nodes in that certificate. The default is "tiermem".
  serverName: ""
  # Without `secret`: further names for the certificates of the nodes, such as that of a balancer.
  extraNames: []

archive:
  # Required, as s3://BUCKET/PREFIX.
  url: ""
  # For a service other than Amazon S3.
  endpoint: ""
  # A Secret with AWS_* variables. Omit it if the service account grants the access.
  secret: ""

# The sections of the configuration file. dram.capacity is an eighth of the memory limit by default.
config:
  nvme:
    # Leave a fifth of the volume to the index and the Raft log.
    capacity: 160 GiB

storage:
  size: 200Gi
  className: ""

resources:
  requests:
    cpu: 2
  limits:
    memory: 10Gi

service:
  type: ClusterIP
  annotations: {}

# The gRPC port. Nodes use the next one among themselves, and the one after it serves HTTP.
port: 7400

serviceAccountName: ""
podAnnotations: {}
nodeSelector: {}
tolerations: []

# Data survives the loss of two machines only if each has at most one pod. Turn this off only for tests.
onePodPerHost: true
# Turn this off if the Kubernetes nodes have no label topology.kubernetes.io/zone.
spreadOverZones: true
