{{/* The pod of a storage node. It is apart from node.yaml so that its digest can tell old pods from new. */}}
{{- define "kvtarn.nodePod" -}}
{{- $folders := list }}
{{- range $i, $_ := .Values.node.ssdFolders }}{{ $folders = printf "/mnt/ssd-%d" $i | append $folders }}{{ end }}
{{- include "kvtarn.pod" . }}
serviceAccountName: {{ include "kvtarn.name" (list . "node") }}
nodeSelector: {{ toJson .Values.node.nodeSelector }}
tolerations: {{ toJson .Values.node.tolerations }}
# Payload should not pay for an overlay network.
hostNetwork: true
dnsPolicy: ClusterFirstWithHostNet
# The time for a drain, an hour to wait for the pool, and two minutes to move its memory to where the next pod will find it.
terminationGracePeriodSeconds: {{ add .Values.node.departure.drainSeconds 3765 }}
initContainers:
  # A pod cannot see its machine's labels without asking. And the kubelet makes a missing folder root's own.
  - name: prepare
    image: {{ include "kvtarn.image" . | quote }}
    securityContext:
      runAsUser: 0
      allowPrivilegeEscalation: false
      capabilities: {drop: [ALL], add: [CHOWN]}
    command:
      - sh
      - -c
      - |
        . /scripts/api.sh
        describe_rack "$MACHINE" {{ squote .Values.node.rackLabel }} >/etc/kvtarn-machine/node.toml
        chmod 1777 /run/kvtarn-links
        {{- range $folders }}
        chown 65534:65534 {{ . }}
        {{- end }}
    env:
      - name: MACHINE
        valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
    volumeMounts:
      - {name: scripts, mountPath: /scripts}
      - {name: machine, mountPath: /etc/kvtarn-machine}
      - {name: links, mountPath: /run/kvtarn-links}
      {{- range $folders }}
      - {name: {{ base . }}, mountPath: {{ . }}}
      {{- end }}
containers:
  - name: node
    {{- include "kvtarn.container" . | nindent 4 }}
    command:
      - sh
      - -c
      - |
        [ -z "$DEPARTURE_TAINTS" ] || (. /scripts/api.sh; follow_machine) &
        exec kvtarn node --config=/etc/kvtarn-machine/node.toml
    env:
      {{- $own := include "kvtarn.nodeVariables" (list . $folders) }}
      {{- include "kvtarn.variables" .Values.node.settings | list $own | include "kvtarn.env" | nindent 6 }}
    ports:
      - {name: pool, containerPort: {{ .Values.node.port }}}
      - {name: http, containerPort: {{ add1 .Values.node.port }}}
    {{- include "kvtarn.serverChecks" . | nindent 4 }}
    resources: {{ toJson .Values.node.resources }}
    volumeMounts:
      - {name: token, mountPath: /etc/kvtarn, readOnly: true}
      - {name: scripts, mountPath: /scripts}
      - {name: machine, mountPath: /etc/kvtarn-machine, readOnly: true}
      - {name: shm, mountPath: /dev/shm}
      - {name: links, mountPath: /run/kvtarn-links}
      {{- range $folders }}
      - {name: {{ base . }}, mountPath: {{ . }}}
      {{- end }}
volumes:
  {{- include "kvtarn.tokenVolume" (list . "token") | nindent 2 }}
  - name: scripts
    configMap: {name: {{ include "kvtarn.name" (list . "scripts") }}}
  - name: machine
    emptyDir: {}
  - name: shm
    hostPath: {path: /dev/shm, type: Directory}
  {{- include "kvtarn.linksVolume" . | nindent 2 }}
  {{- range $i, $path := .Values.node.ssdFolders }}
  - name: ssd-{{ $i }}
    hostPath: {path: {{ quote $path }}, type: DirectoryOrCreate}
  {{- end }}
{{- end }}

{{/* What the chart itself tells a node. It takes (list $ FOLDERS). */}}
{{- define "kvtarn.nodeVariables" -}}
{{- $folders := index . 1 }}
{{- with index . 0 }}
- name: HOST_IP
  valueFrom: {fieldRef: {fieldPath: status.hostIP}}
- name: KVTARN_NAME
  valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
- {name: KVTARN_LISTEN, value: "$(HOST_IP):{{ .Values.node.port }}"}
- {name: KVTARN_HTTP, value: "$(HOST_IP):{{ add1 .Values.node.port }}"}
- {name: KVTARN_ADDRESS, value: {{ include "kvtarn.address" . | quote }}}
- {name: KVTARN_TOKEN_FILE, value: /etc/kvtarn/token}
- {name: KVTARN_MEMORY, value: {{ quote .Values.node.memory }}}
- {name: KVTARN_MEMORY_DIR, value: {{ include "kvtarn.memoryFolder" . }}}
{{- with .Values.node.departure }}
{{- if .drainSeconds }}
- {name: DEPARTURE_TAINTS, value: {{ toJson .taints | quote }}}
- {name: DEPARTURE_TIME, value: "{{ int .drainSeconds }}s"}
{{- end }}
{{- end }}
{{- if $folders }}
- {name: KVTARN_SSD, value: {{ quote .Values.node.ssd }}}
- {name: KVTARN_DIR, value: {{ join "," $folders | quote }}}
{{- end }}
{{- end }}
{{- end }}

{{/* Where, in the machine's own /dev/shm, a node's memory waits for its next pod. */}}
{{- define "kvtarn.memoryFolder" -}}
/dev/shm/kvtarn-memory-{{ .Release.Namespace }}-{{ .Release.Name }}
{{- end }}

{{/* Its first letter keeps YAML from taking it for a number. */}}
{{- define "kvtarn.nodeDigest" -}}
d{{ include "kvtarn.nodePod" . | sha256sum | trunc 15 }}
{{- end }}
