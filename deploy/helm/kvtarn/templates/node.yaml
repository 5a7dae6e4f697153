{{- $node := list . "node" }}
# A storage node on each machine. _node.tpl has its pod.
apiVersion: apps/v1
kind: DaemonSet
metadata: {{- include "kvtarn.metadata" $node | nindent 2 }}
spec:
  selector:
    matchLabels: {{- include "kvtarn.labels" $node | nindent 6 }}
  # Kubernetes knows nothing of racks, so it could safely replace only one pod at a time. roll.yaml does it instead.
  updateStrategy: {type: OnDelete}
  template:
    metadata:
      labels:
        {{- include "kvtarn.labels" $node | nindent 8 }}
        kvtarn/digest: {{ include "kvtarn.nodeDigest" . }}
    spec: {{- include "kvtarn.nodePod" . | nindent 6 }}
---
apiVersion: v1
kind: ConfigMap
metadata: {{- include "kvtarn.metadata" (list . "scripts") | nindent 2 }}
data:
  api.sh: | {{- .Files.Get "files/api.sh" | nindent 4 }}
---
apiVersion: v1
kind: ServiceAccount
metadata: {{- include "kvtarn.metadata" $node | nindent 2 }}
---
{{- $role := printf "%s-%s" .Release.Namespace (include "kvtarn.name" $node) }}
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: {{ $role }}}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [get, list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: {{ $role }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $role }}}
subjects:
  - {kind: ServiceAccount, name: {{ include "kvtarn.name" $node }}, namespace: {{ quote .Release.Namespace }}}
