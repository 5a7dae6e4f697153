# The metadata servers. They keep nothing on disk; the StatefulSet gives them names and addresses that last.
apiVersion: v1
kind: Service
metadata:
  name: kvtarn-meta
spec:
  clusterIP: None
  # The servers must find each other before any of them can be ready.
  publishNotReadyAddresses: true
  selector: {app: kvtarn-meta}
  ports:
    - {name: pool, port: 7001}
    - {name: http, port: 7002}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: kvtarn-meta
spec:
  serviceName: kvtarn-meta
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: kvtarn-meta}
  template:
    metadata:
      labels: {app: kvtarn-meta}
    spec:
      enableServiceLinks: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: kvtarn-meta}
      containers:
        - name: meta
          image: kvtarn:0.1.0
          args: [meta]
          env:
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: KVTARN_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - {name: KVTARN_LISTEN, value: "0.0.0.0:7001"}
            - {name: KVTARN_ADVERTISE, value: "$(KVTARN_NAME).kvtarn-meta.$(NAMESPACE).svc:7001"}
            - {name: KVTARN_HTTP, value: "0.0.0.0:7002"}
            - {name: KVTARN_TOKEN_FILE, value: /etc/kvtarn/token}
            # An etcd cluster of your own.
            - {name: KVTARN_ETCD, value: "http://etcd-0.etcd:2379,http://etcd-1.etcd:2379,http://etcd-2.etcd:2379"}
          ports:
            - {name: pool, containerPort: 7001}
            - {name: http, containerPort: 7002}
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            timeoutSeconds: 5
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            timeoutSeconds: 5
          resources:
            requests: {cpu: "4", memory: 8Gi}
          volumeMounts:
            - {name: token, mountPath: /etc/kvtarn, readOnly: true}
      volumes:
        - name: token
          secret: {secretName: kvtarn}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: kvtarn-meta
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: kvtarn-meta}
