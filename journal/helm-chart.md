# The Helm chart: one StatefulSet for each replica

**Problem.** Operators who run Kubernetes had only systemd units. A chart must keep three properties of that deployment: no host has another replica's signing key, replicas restart one at a time, and the membership record outlives the data.

| Question | Option | Result |
| --- | --- | --- |
| Pods | One StatefulSet of five | Its pods share one template, so each mounts every replica's Secret, and one pod can sign for a majority. A replacement also needs a new replica id, which ordinals cannot skip |
| | **One for each replica** | `helm upgrade` changes all five at once, and a disruption budget does not limit a controller. So the update strategy is `OnDelete` |
| Keys | Read from the Secret | `replica rotate-key` writes beside the old key, and a Secret is read-only |
| | **Copied once to a small volume** | The membership record is there too. Certificates and configuration are copied at each start |
| Liveness | The API's `/health/live` from the start | A new replica does not listen before its first contact, so it would be killed while it waits for a load balancer |
| | **The same, behind a start-up probe of a day** | |
| `data_directory` | Require `/var/lib/troth` | With the generated default, `data`, the history would fill the 1 GiB volume unnoticed |
| | **A link from `data`** | Both values reach the large volume |

## What has run

- `HelmChartTest` renders the chart, runs its two containers' commands as processes for five replicas, calls the probes, rotates a key, restarts that replica, and runs every query of the dashboard on a real Prometheus.
- By hand, an API server of Kubernetes 1.34 without nodes accepted `helm install`, `helm upgrade` and a strict dry run, with no warning of the `restricted` pod security level.
- **Not run:** the image's build, a scheduler, a kubelet, and Grafana. No linter for the `Containerfile` was available from Debian or conda-forge.

## The metrics

Every replica counts the same outcomes, so the dashboard's rates take the leader's. Blocks that a replica executes before it first serves are left out: they would appear as delays of hours.
A first version left out all blocks while the replica was not ready, which would have hidden the worst delays of an overload.
