{{/* Each of the first five takes (list $ "COMPONENT"). */}}

{{- define "kvtarn.name" -}}
{{ printf "%s-%s" (index . 0).Release.Name (index . 1) }}
{{- end }}

{{- define "kvtarn.labels" -}}
app.kubernetes.io/name: kvtarn
app.kubernetes.io/instance: {{ (index . 0).Release.Name | quote }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{- define "kvtarn.metadata" -}}
name: {{ include "kvtarn.name" . }}
namespace: {{ (index . 0).Release.Namespace | quote }}
labels: {{- include "kvtarn.labels" . | nindent 2 }}
{{- end }}

{{/* What follows a pod's name in its host name. */}}
{{- define "kvtarn.domain" -}}
{{ include "kvtarn.name" . }}.{{ (index . 0).Release.Namespace }}.svc
{{- end }}

{{/* For a StatefulSet whose pods must be on different machines, and of which one at a time may be evicted. */}}
{{- define "kvtarn.spread" -}}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {{- include "kvtarn.labels" . | nindent 12 }}
{{- with index (index . 0).Values (index . 1) }}
nodeSelector: {{ toJson .nodeSelector }}
tolerations: {{ toJson .tolerations }}
{{- end }}
{{- end }}

{{- define "kvtarn.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "kvtarn.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "kvtarn.labels" . | nindent 6 }}
{{- end }}

{{/* The rest take $. */}}

{{- define "kvtarn.image" -}}
{{ required "set image.repository to where you have pushed the image" .Values.image.repository }}:
{{- .Values.image.tag | default .Chart.AppVersion }}
{{- end }}

{{/* A Job cannot be changed, and a chart that is only rendered is always at revision 1. */}}
{{- define "kvtarn.rollJob" -}}
{{ include "kvtarn.name" (list . "roll") }}-{{ .Release.Revision }}
{{- if eq .Release.Revision 1 }}-{{ list .Values .Chart.Version (include "kvtarn.nodeDigest" .) | toJson | sha256sum | trunc 6 }}{{ end }}
{{- end }}

{{- define "kvtarn.pod" -}}
enableServiceLinks: false
{{- with .Values.image.pullSecrets }}
imagePullSecrets:
  {{- range . }}
  - name: {{ quote . }}
  {{- end }}
{{- end }}
{{- end }}

{{- define "kvtarn.container" -}}
image: {{ include "kvtarn.image" . | quote }}
securityContext:
  runAsNonRoot: true
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* Whoever reaches one of these servers learns the rest, so more servers do not restart every node. */}}
{{- define "kvtarn.address" -}}
{{- $meta := list . "meta" }}
{{- range $i := until (min 3 .Values.meta.servers | int) }}
{{- if $i }},{{ end }}{{ include "kvtarn.name" $meta }}-{{ $i }}.{{ include "kvtarn.domain" $meta }}:7001
{{- end }}
{{- end }}

{{/* A volume with one key of the Secret, as the file `token`. It takes (list $ "KEY"). */}}
{{- define "kvtarn.tokenVolume" -}}
- name: token
  secret:
    secretName: {{ (index . 0).Values.tokenSecret | quote }}
    items: [{key: {{ index . 1 }}, path: token}]
{{- end }}

{{/* The folder through which a machine's node and engines take turns on its link. It holds nothing else. */}}
{{- define "kvtarn.linksVolume" -}}
- name: links
  hostPath: {path: /run/kvtarn-links, type: DirectoryOrCreate}
{{- end }}

{{/*
A map of settings, as YAML, by the names of their variables. Whatever reads a setting goes through this, and so takes
every spelling that the server does. Helm would print a large whole number as 1e+06, and JSON does not.
*/}}
{{- define "kvtarn.variables" -}}
{{- $variables := dict }}
{{- range $name, $value := . }}
  {{- $variable := printf "KVTARN_%s" ($name | upper | replace "-" "_") }}
  {{- if hasKey $variables $variable }}{{ fail (printf "the setting %s is given twice, in two spellings" $name) }}{{ end }}
  {{- with kindIs "string" $value | ternary $value (toJson $value) }}{{ $_ := set $variables $variable . }}{{ end }}
{{- end }}
{{- toYaml $variables }}
{{- end }}

{{/*
A container's env, from (list OWN VARIABLES): the chart's own entries, and the above, both as YAML. A setting takes the
place of the chart's entry, since Kubernetes merges entries by name.
*/}}
{{- define "kvtarn.env" -}}
{{- $variables := index . 1 | fromYaml }}
{{- $env := list }}
{{- range index . 0 | fromYamlArray }}
  {{- $env = hasKey $variables .name | ternary (dict "name" .name "value" (get $variables .name)) . | append $env }}
  {{- $_ := unset $variables .name }}
{{- end }}
{{- range $name, $value := $variables }}{{ $env = dict "name" $name "value" $value | append $env }}{{ end }}
{{- toYaml $env }}
{{- end }}

{{/* What both kinds of server have. While one starts, it is healthy but not ready. */}}
{{- define "kvtarn.serverChecks" -}}
readinessProbe:
  httpGet: {path: /readyz, port: http}
  periodSeconds: 2
  timeoutSeconds: 5
livenessProbe:
  httpGet: {path: /healthz, port: http}
  timeoutSeconds: 5
  terminationGracePeriodSeconds: 180
# Whoever deletes or evicts the pod, it first waits until the pool can spare it: up to an hour while the pool
# says no, and a minute if no metadata server answers. `kvtarn close` ends the wait.
# Before that, a node whose machine is going away is drained.
lifecycle:
  preStop:
    exec:
      command: [sh, -c, '[ -z "$DEPARTURE_TAINTS" ] || (. /scripts/api.sh; depart_if_leaving); kvtarn status --may-restart "$KVTARN_NAME" --wait 60s --wait-if-refused 1h || true']
{{- end }}
