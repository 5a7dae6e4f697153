# docs/kubernetes.md is the guide.

image:
  # Where you have pushed the image of deploy/Dockerfile. Required.
  repository: ""
  # By default, the chart's appVersion.
  tag: ""
  pullSecrets: []

# A Secret of yours with three keys: `token` for the servers, `monitor-token` for Prometheus and for rolling
# restarts, and `engine-token` for the example engine.
tokenSecret: kvtarn

etcd:
  # The client URLs of an etcd cluster of your own. With none, the chart runs three members.
  urls: []
  # For your own, if its URLs are https: a Secret with ca.crt, tls.crt and tls.key. etcd can then keep out
  # callers with no certificate, who could otherwise take over the pool; the gain was not measured. Off, since
  # the chart's etcd has no TLS. No journal entry covers this value; journal/credentials.md gives the danger.
  tlsSecret: ""
  # For the chart's. With no class, the cluster's default is used.
  storageClass: ""
  nodeSelector: {}
  tolerations: []

meta:
  # Before you lower this, run `kvtarn retire` on the servers with the highest numbers. A retired server stays
  # out until its pod is deleted.
  servers: 3
  # For an upgrade to another protocol, which cannot roll. True stops the metadata servers, so that every read misses,
  # and then restarts all the nodes at once, with their memory. Set it back once that revision's Job has ended.
  # See docs/kubernetes.md, and journal/one-protocol.md for the reasons.
  stopped: false
  # Any of docs/settings.md, such as {shards: 128}.
  settings: {}
  resources:
    requests: {cpu: "4", memory: 8Gi}
  nodeSelector: {}
  tolerations: []

node:
  # Every machine that matches runs a storage node.
  nodeSelector: {kvtarn/node: "true"}
  tolerations:
    - {key: nvidia.com/gpu, operator: Exists, effect: NoSchedule}
  # The label of a machine that names its rack. Machines that lack it are restarted one at a time.
  rackLabel: kvtarn/rack
  # A node is drained while its machine is being deleted, or has one of these taints.
  departure:
    # The most used replicas go first. A pod that is to end waits this long for the rest. With 0, nothing is drained.
    drainSeconds: 540
    taints:
      - ToBeDeletedByClusterAutoscaler
      - karpenter.sh/disrupted
      - cloud.google.com/impending-node-termination
      - aws-node-termination-handler/spot-itn
      - aws-node-termination-handler/asg-lifecycle-termination
      - aws-node-termination-handler/scheduled-maintenance
      - aws-node-termination-handler/rebalance-recommendation
      - kvtarn/leaving
  memory: 96GB
  # The size of the SSD tier, and the folders of the machine that hold it, one on each drive. With no folders,
  # a node has memory alone.
  ssd: 2TB
  ssdFolders: [/var/lib/kvtarn]
  # On the machine's own network. HTTP uses the next port.
  port: 7101
  # Any of docs/settings.md, such as {max-rate: 5GB}.
  settings: {}
  # Allow at least 3% and 128 MiB more memory than the node is given above, or it may run out.
  resources:
    requests: {cpu: "2", memory: 100G}
    limits: {memory: 100G}

monitoring:
  # A PodMonitor and the alerts for the Prometheus Operator, and the dashboard for Grafana's sidecar; the gain
  # was not measured. Off, since the operator must be installed first. Turn it on if it is. No journal entry
  # covers this value; journal/watching-a-pool.md covers the metrics.
  enabled: false
  # Whatever your Prometheus selects them by, such as {release: prometheus}.
  labels: {}

# An example: vLLM's own image, with kvtarn's client copied in beside it.
engine:
  # Gives vLLM servers that already use the pool; the gain was not measured, and the example has never run on
  # a cluster. Off, since it takes GPUs and needs a model. Turn it on to try the pool, or to copy from. No
  # journal entry covers this value; journal/packaging.md says how the client gets into the pod.
  enabled: false
  image: vllm/vllm-openai:v0.32.0
  replicas: 2
  # Both are required. The revision names the weights: change it whenever they change.
  model: ""
  revision: ""
  tenant: default
  # More arguments for `vllm serve`.
  arguments: []
  resources:
    limits: {nvidia.com/gpu: 1}
