# A storage node on every machine that has the label kvtarn/node=true.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: kvtarn-node
spec:
  selector:
    matchLabels: {app: kvtarn-node}
  updateStrategy:
    rollingUpdate: {maxUnavailable: 1}
  # A restart loses the node's memory. This leaves time for its replicas to be made again before the next goes.
  minReadySeconds: 300
  template:
    metadata:
      labels: {app: kvtarn-node}
    spec:
      nodeSelector: {kvtarn/node: "true"}
      enableServiceLinks: false
      # Payload should not pay for an overlay network.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      containers:
        - name: node
          image: kvtarn:0.1.0
          args: [node]
          env:
            - name: HOST_IP
              valueFrom: {fieldRef: {fieldPath: status.hostIP}}
            - name: KVTARN_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - {name: KVTARN_LISTEN, value: "$(HOST_IP):7101"}
            - {name: KVTARN_HTTP, value: "$(HOST_IP):7102"}
            - name: KVTARN_ADDRESS
              value: kvtarn-meta-0.kvtarn-meta:7001,kvtarn-meta-1.kvtarn-meta:7001,kvtarn-meta-2.kvtarn-meta:7001
            - {name: KVTARN_TOKEN_FILE, value: /etc/kvtarn/token}
            - {name: KVTARN_MEMORY, value: 96GB}
            - {name: KVTARN_SSD, value: 2TB}
            - {name: KVTARN_DIR, value: /var/lib/kvtarn}
          ports:
            - {name: pool, containerPort: 7101}
            - {name: http, containerPort: 7102}
          # While it takes its memory from the kernel, it is healthy but not ready.
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            timeoutSeconds: 5
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            timeoutSeconds: 5
          resources:
            requests: {cpu: "2", memory: 98G}
            limits: {memory: 98G}
          volumeMounts:
            - {name: token, mountPath: /etc/kvtarn, readOnly: true}
            - {name: ssd, mountPath: /var/lib/kvtarn}
      volumes:
        - name: token
          secret: {secretName: kvtarn}
        # It must be on the SSD, and belong to the image's user, 65534.
        - name: ssd
          hostPath: {path: /var/lib/kvtarn, type: Directory}
