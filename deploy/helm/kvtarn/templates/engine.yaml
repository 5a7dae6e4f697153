{{- if .Values.engine.enabled }}
{{- $engine := list . "engine" }}
{{- $settings := dict "address" (include "kvtarn.address" .) "tenant" .Values.engine.tenant "local_node" "$(MACHINE)" }}
{{- $_ := required "set engine.revision to a name for the weights" .Values.engine.revision | set $settings "revision" }}
{{- $connector := dict "kv_connector" "KvtarnConnector" "kv_connector_module_path" "kvtarn.engines.vllm" }}
{{- $connector = dict "kv_role" "kv_both" "kv_load_failure_policy" "recompute" "kv_connector_extra_config" $settings | merge $connector }}
# An example to copy from. The engine's image is not changed: the client is copied in from kvtarn's, and needs only
# Python 3.11 and glibc 2.35.
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "kvtarn.metadata" $engine | nindent 2 }}
spec:
  replicas: {{ .Values.engine.replicas }}
  selector:
    matchLabels: {{- include "kvtarn.labels" $engine | nindent 6 }}
  template:
    metadata:
      labels: {{- include "kvtarn.labels" $engine | nindent 8 }}
    spec:
      {{- include "kvtarn.pod" . | nindent 6 }}
      automountServiceAccountToken: false
      nodeSelector: {{ toJson .Values.node.nodeSelector }}
      tolerations: {{ toJson .Values.node.tolerations }}
      # With the machine's network and its link files, the client takes turns on the link with the machine's node.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      initContainers:
        - name: client
          {{- include "kvtarn.container" . | nindent 10 }}
          command: [sh, -c, cp -R /opt/kvtarn/* /kvtarn-client]
          volumeMounts:
            - {name: client, mountPath: /kvtarn-client}
      containers:
        - name: vllm
          image: {{ quote .Values.engine.image }}
          # The image runs as root, which needs none of root's powers here.
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          command:
            - vllm
            - serve
            - {{ required "set engine.model" .Values.engine.model | quote }}
            - --kv-transfer-config
            - {{ toJson $connector | quote }}
            {{- range .Values.engine.arguments }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - {name: PYTHONPATH, value: /kvtarn-client}
            - {name: KVTARN_TOKEN_FILE, value: /etc/kvtarn/token}
          ports:
            - {name: http, containerPort: 8000}
          readinessProbe:
            httpGet: {path: /health, port: http}
          resources: {{ toJson .Values.engine.resources }}
          volumeMounts:
            - {name: client, mountPath: /kvtarn-client, readOnly: true}
            - {name: token, mountPath: /etc/kvtarn, readOnly: true}
            - {name: shm, mountPath: /dev/shm}
            - {name: links, mountPath: /run/kvtarn-links}
      volumes:
        {{- include "kvtarn.tokenVolume" (list . "engine-token") | nindent 8 }}
        - name: client
          emptyDir: {}
        # Never the machine's own: a restarting node keeps every tenant's state there.
        - name: shm
          emptyDir: {medium: Memory}
        {{- include "kvtarn.linksVolume" . | nindent 8 }}
---
apiVersion: v1
kind: Service
metadata: {{- include "kvtarn.metadata" $engine | nindent 2 }}
spec:
  selector: {{- include "kvtarn.labels" $engine | nindent 4 }}
  ports:
    - {name: http, port: 8000}
{{- end }}
