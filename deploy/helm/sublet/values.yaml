image:
  repository: "" # Required. deploy/image/Dockerfile builds it.
  tag: "" # The default is the chart's version.
  pullPolicy: IfNotPresent
  pullSecrets: []

# This cluster's pool. Any but default must be in the fleet's policy, with `match: {pool: NAME}`.
pool: default

# The brokers, with the ledger, and the certificate authority.
controlPlane:
  brokers: 3 # Or 1, for a trial. It can't be changed afterwards.
  maxLease: 30s # The longest lease that a policy may give, up to 10m. It counts only at the first install.
  # Where others reach each broker, if other clusters must: such as $(POD).sublet.example.net:7400.
  advertise: ""
  # A Secret with a kubeconfig for each other cluster that uses these brokers, under the name of its pool.
  otherClusters: ""
  storage:
    class: "" # The default is the cluster's.
    size: 10Gi
    # For a trial on a cluster with no volumes. If the authority's pod is deleted, or most brokers' at once, install again.
    ephemeral: false
  resources: # Enough for 5,000 nodes. For up to 20,000, over several clusters, request 4 cores and 4Gi.
    requests: {cpu: 500m, memory: 512Mi}
  nodeSelector: {}
  tolerations: []

# Set these to use another cluster's control plane, and run none here.
external:
  brokers: [] # HOST:PORT
  tokens: "" # HOST:PORT of its `sublet kube tokens`.
  authority: "" # HOST:PORT of its `sublet pki serve`.
  ca: "" # ca.crt of its ConfigMap sublet-ca.

# Where a killed pod's last output outlives its node. Clusters that share brokers need the same one.
store:
  url: "" # s3://BUCKET/PREFIX?endpoint=URL&region=NAME
  secret: "" # A Secret with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.

agent:
  enabled: true # Turn it off if the hosts run the packaged agent, with lent-pods.
  args: [] # Flags of `sublet agent`, such as --ushers=all.
  resources: # Give it no CPU limit: it must act within milliseconds.
    requests: {cpu: 100m, memory: 128Mi}
  nodeSelector: {} # The nodes that lend.
  tolerations: []

adapter:
  replicas: 2
  runtimeClasses: [] # Those that a lent pod may name. Each must run on runc, and have no overhead.
  resources:
    requests: {cpu: 500m, memory: 512Mi}

# A second kube-scheduler, for lent pods only.
scheduler:
  replicas: 2
  image: "" # The default is registry.k8s.io's, of the cluster's version.
  resources:
    requests: {cpu: 500m, memory: 512Mi}

# Where the API server and the scheduler reach the adapters, as IP:PORT, if not through their Service.
adapterAddress: ""
clusterDomain: cluster.local
