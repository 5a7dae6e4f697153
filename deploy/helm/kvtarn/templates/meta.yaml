{{- define "kvtarn.metaVariables" -}}
{{- $meta := list . "meta" }}
{{- $urls := .Values.etcd.urls }}
{{- if not $urls }}
  {{- $etcd := list . "etcd" }}
  {{- range until 3 }}
    {{- $urls = printf "http://%s-%d.%s:2379" (include "kvtarn.name" $etcd) . (include "kvtarn.domain" $etcd) | append $urls }}
  {{- end }}
{{- end }}
- name: POD_IP
  valueFrom: {fieldRef: {fieldPath: status.podIP}}
- name: KVTARN_NAME
  valueFrom: {fieldRef: {fieldPath: metadata.name}}
- {name: KVTARN_LISTEN, value: "$(POD_IP):7001"}
- {name: KVTARN_HTTP, value: "$(POD_IP):7002"}
- {name: KVTARN_ADVERTISE, value: "$(KVTARN_NAME).{{ include "kvtarn.domain" $meta }}:7001"}
- {name: KVTARN_ADDRESS, value: {{ include "kvtarn.address" . | quote }}}
- {name: KVTARN_TOKEN_FILE, value: /etc/kvtarn/token}
- {name: KVTARN_ETCD, value: {{ join "," $urls | quote }}}
{{- if .Values.etcd.tlsSecret }}
- {name: KVTARN_ETCD_TLS_DIR, value: /etc/etcd-tls}
{{- end }}
{{- end }}
{{- $meta := list . "meta" }}
# The metadata servers. They keep nothing on disk; the StatefulSet gives them names and addresses that last.
apiVersion: v1
kind: Service
metadata: {{- include "kvtarn.metadata" $meta | nindent 2 }}
spec:
  clusterIP: None
  # The servers must find each other before any of them can be ready.
  publishNotReadyAddresses: true
  selector: {{- include "kvtarn.labels" $meta | nindent 4 }}
  ports:
    - {name: pool, port: 7001}
    - {name: http, port: 7002}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "kvtarn.metadata" $meta | nindent 2 }}
spec:
  serviceName: {{ include "kvtarn.name" $meta }}
  replicas: {{ if .Values.meta.stopped }}0{{ else }}{{ .Values.meta.servers }}{{ end }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "kvtarn.labels" $meta | nindent 6 }}
  template:
    metadata:
      labels: {{- include "kvtarn.labels" $meta | nindent 8 }}
    spec:
      {{- include "kvtarn.pod" . | nindent 6 }}
      {{- include "kvtarn.spread" $meta | nindent 6 }}
      automountServiceAccountToken: false
      # The longest that its stop hook waits, and time to stop.
      terminationGracePeriodSeconds: 3690
      containers:
        - name: meta
          {{- include "kvtarn.container" . | nindent 10 }}
          command:
            - sh
            - -c
            - {{ .Files.Get "files/meta.sh" | toYaml | indent 12 | trim }}
            - meta.sh
            - /run/kvtarn-pod/retired
          env:
            {{- $own := include "kvtarn.metaVariables" . }}
            {{- include "kvtarn.variables" .Values.meta.settings | list $own | include "kvtarn.env" | nindent 12 }}
          ports:
            - {name: pool, containerPort: 7001}
            - {name: http, containerPort: 7002}
          {{- include "kvtarn.serverChecks" . | nindent 10 }}
          resources: {{ toJson .Values.meta.resources }}
          volumeMounts:
            - {name: token, mountPath: /etc/kvtarn, readOnly: true}
            - {name: pod, mountPath: /run/kvtarn-pod}
            {{- if .Values.etcd.tlsSecret }}
            - {name: etcd-tls, mountPath: /etc/etcd-tls, readOnly: true}
            {{- end }}
      volumes:
        {{- include "kvtarn.tokenVolume" (list . "token") | nindent 8 }}
        - name: pod
          emptyDir: {}
        {{- with .Values.etcd.tlsSecret }}
        - name: etcd-tls
          secret: {secretName: {{ quote . }}}
        {{- end }}
---
{{ include "kvtarn.disruptionBudget" $meta }}
