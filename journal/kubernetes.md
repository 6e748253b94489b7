# The Helm chart

The manual had a manifest with one StatefulSet per zone. A user trial found that founding needed `sleep infinity` and `kubectl exec`, and
that scaling gave a pod another node's id. The options below were compared by argument; only the chosen ones were built.

## Founding

An empty disk must never be bootstrapped once the cluster has run, because the node would vote without its earlier promises.

| option | verdict |
| --- | --- |
| An init container, with or without a flag | The flag can stay on, and the next lost volume is bootstrapped |
| Bootstrap only before a time in the settings | A disk that is lost before that time is bootstrapped too |
| Pre-install hooks, for a single command | The claims would be hooks too, which Helm deletes before it creates them again. Tools that only render the chart run hooks at every sync |
| Founders bootstrap once all of them report an empty disk | The best to use, but a change of the replication protocol, and wrong after the founders have been replaced |
| **A first release with jobs and without nodes** | Chosen. The flag cannot be forgotten, because nothing serves while it is on |

## Pods

| option | verdict |
| --- | --- |
| One StatefulSet, with the ordinal as id | Cannot tie an ordinal to a zone, removes only the highest id, and reuses it, which the cluster refuses |
| One per zone | Each pod sees every key, or mounts its own by `subPath`, which receives no updates |
| **One per node** | Chosen. It has its own Secret and zone, and any node can leave |

Separate StatefulSets roll at once, which would stop all replicas. So all have `partition: 1`, which holds their pod's version, except those of `updateZone`.

The chart cannot create the certificates, since Helm's functions add no URI as a subject alternative name. `helm-values` therefore passes on the
files of `init`, and the chart has no second copy of the settings. The command validates each node's files first.

## Checks

Without a container engine, `bin/test-chart` runs the rendered arguments and variables as processes. An API server and a controller manager
without a kubelet showed the rest: the StatefulSets adopted the jobs' claims, a new image replaced only the pod of `updateZone`, and a failed removal job left
all six StatefulSets. `helm install --wait` timed out there, because nothing provisioned the claims.
