# An image that extends deploy/Dockerfile with the application. Required.
image: ""
imagePullSecrets: []

# Both come from `dockslip helm-values`, and hold private keys and the admin token.
nodes: []
adminFiles: {}

# Prepares the founders' volumes, and starts no node. Only for the `helm install` of a new cluster.
bootstrap: false

# The ids of nodes that have left, or that the next upgrade drains and removes. Keep them listed.
removedNodes: []

# The one zone whose pods restart with a changed image, pod or setting. The others keep their version.
updateZone: ""

# The label of Kubernetes nodes whose values are Dockslip's zones. If empty, pods run in any zone.
zoneLabel: topology.kubernetes.io/zone
nodeSelector: {}
tolerations: []

# Half of the memory limit is heap. Set no CPU limit: throttling pauses heartbeats.
resources:
  requests: {cpu: "2", memory: 8Gi}
  limits: {memory: 8Gi}

# Kubernetes refuses to change these in a StatefulSet. To enlarge a volume, edit its claim.
storage:
  size: 100Gi
  className: ""

# Must exceed the longest service timeout plus 3 s, and the replication of the last responses: 64 MiB
# take 9 minutes at 1 Mbit/s. A node exits by itself once they have committed, or make no progress.
terminationGracePeriodSeconds: 600

# Of every container, such as DOCKSLIP_JAVA_OPTIONS or DOCKSLIP_SETTING_*.
env: []
envFrom: []
serviceAccountName: ""
podAnnotations: {}
