{{- if not .Values.etcd.urls }}
{{- $etcd := list . "etcd" }}
{{- $name := include "kvtarn.name" $etcd }}
{{- $domain := include "kvtarn.domain" $etcd }}
# Three members of etcd, from kvtarn's own image. They hold a few kilobytes: who leads each shard.
apiVersion: v1
kind: Service
metadata: {{- include "kvtarn.metadata" $etcd | nindent 2 }}
spec:
  clusterIP: None
  # The members must find each other before any of them can be ready.
  publishNotReadyAddresses: true
  selector: {{- include "kvtarn.labels" $etcd | nindent 4 }}
  ports:
    - {name: client, port: 2379}
    - {name: peer, port: 2380}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "kvtarn.metadata" $etcd | nindent 2 }}
spec:
  serviceName: {{ $name }}
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "kvtarn.labels" $etcd | nindent 6 }}
  template:
    metadata:
      labels: {{- include "kvtarn.labels" $etcd | nindent 8 }}
    spec:
      {{- include "kvtarn.pod" . | nindent 6 }}
      {{- include "kvtarn.spread" $etcd | nindent 6 }}
      automountServiceAccountToken: false
      securityContext: {fsGroup: 65534, fsGroupChangePolicy: OnRootMismatch}
      containers:
        - name: etcd
          {{- include "kvtarn.container" . | nindent 10 }}
          command:
            - sh
            - -c
            - {{ .Files.Get "files/etcd.sh" | toYaml | indent 12 | trim }}
            - etcd.sh
            # The check would hold up each change of members for five seconds. The script checks the quorum itself.
            - --strict-reconfig-check=false
            - --heartbeat-interval=30
            - --election-timeout=300
            - --pre-vote=true
            - --auto-compaction-mode=revision
            - --auto-compaction-retention=1000
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: MEMBERS
              value: {{ range $i := until 3 }} {{ $name }}-{{ $i }}={{ $name }}-{{ $i }}.{{ $domain }}{{ end }}
            - {name: VOLUME, value: /var/lib/etcd}
          ports:
            - {name: client, containerPort: 2379}
            - {name: peer, containerPort: 2380}
          readinessProbe:
            httpGet: {path: /health, port: client}
            timeoutSeconds: 5
          resources:
            requests: {cpu: 250m, memory: 256Mi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/etcd}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.etcd.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: 4Gi}
---
{{ include "kvtarn.disruptionBudget" $etcd }}
---
# Whoever can write to etcd decides who leads the pool, and this etcd asks for no credential.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {{- include "kvtarn.metadata" $etcd | nindent 2 }}
spec:
  podSelector:
    matchLabels: {{- include "kvtarn.labels" $etcd | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    - from:
        - podSelector:
            matchLabels: {{- include "kvtarn.labels" $etcd | nindent 14 }}
        - podSelector:
            matchLabels: {{- include "kvtarn.labels" (list . "meta") | nindent 14 }}
{{- end }}
