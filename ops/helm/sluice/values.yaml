# docs/operate/kubernetes.md has the steps.

image:
  # Where you pushed the image of ops/Dockerfile.
  repository: ""
  # By default the chart's appVersion. Quote one that looks like a number.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# A Secret with ca.pem, identity.pem and users from `sluice secure`, and jwt.json if you use tokens.
securitySecret: ""

store:
  # Leave it empty for Amazon S3.
  url: ""
  bucket: ""
  region: ""
  # A Secret with SLUICE_STORE_ACCESS_KEY and SLUICE_STORE_SECRET_KEY.
  keysSecret: ""
  # In place of keys: the AWS SDK's own sources, such as a role of the service account.
  awsCredentials: false
  # A Secret whose ca.pem signs the store's certificate, if no public authority does.
  caSecret: ""
  requestsPerSecond: 3000

# Set it to the cluster_uuid of `GET /` once the cluster runs. A node then refuses any other bucket, an empty one included.
clusterUuid: ""

# The label of a machine that names its zone. Copies of a shard go to different zones. Empty for a cluster without zones.
zoneLabel: topology.kubernetes.io/zone

nodes:
  # Drain the last pods before you lower it.
  count: 4
  # The heap is a quarter of the memory limit, and the rest caches files.
  # A limit on CPU stops every thread once it is spent, so set one only where it gives the pod cores of its own.
  # Without one, a node sizes its threads by the request, rounded up.
  resources:
    requests: {cpu: "4", memory: 16Gi}
    limits: {memory: 16Gi}
  # A cache of the bucket. Local SSDs are best.
  storage: {size: 100Gi, className: ""}
  nodeSelector: {}
  tolerations: []

# Nodes that only add room for searches. They take the settings of `nodes`, unless they are given here.
searchOnly:
  count: 0
  autoscaling:
    enabled: false
    min: 1
    max: 12
    # The share of their CPU, and of their search threads, that they should keep busy.
    targetPercent: 50
    # What the custom metrics API calls rate(sluice_search_demand_seconds_total[1m]). Empty to scale on CPU alone.
    demandMetric: sluice_search_demand

bindAddress: 0.0.0.0
ports: {https: 9200, transport: 9300}

service:
  type: ClusterIP
  annotations: {}

serviceAccount:
  annotations: {}

# Lets only the cluster's own pods reach the transport port.
networkPolicy: true

# Keeps an upgrade from stopping a node while another is down. It is a ValidatingAdmissionPolicy, so installing it takes a right on the whole cluster.
rollGuard: true

podAnnotations: {}
# More options of `sluice node`, and more of its environment.
extraArgs: []
extraEnv: []
