{{- $close := list . "close" }}
{{- /* The new image may not speak the pool's protocol, so this takes the one that the metadata servers run. */}}
{{- $running := lookup "apps/v1" "StatefulSet" .Release.Namespace (include "kvtarn.name" (list . "meta")) }}
{{- $container := include "kvtarn.container" . | fromYaml }}
{{- range dig "spec" "template" "spec" "containers" list $running }}
  {{- if eq .name "meta" }}{{ $_ := set $container "image" .image }}{{ end }}
{{- end }}
# Closes the pool before Helm takes it down, or each pod would wait an hour for a consent that cannot come.
apiVersion: batch/v1
kind: Job
metadata:
  {{- include "kvtarn.metadata" $close | nindent 2 }}
  annotations:
    helm.sh/hook: pre-delete{{ if .Values.meta.stopped }},pre-upgrade,pre-rollback{{ end }}
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 2
  template:
    metadata:
      labels: {{- include "kvtarn.labels" $close | nindent 8 }}
    spec:
      {{- include "kvtarn.pod" . | nindent 6 }}
      automountServiceAccountToken: false
      restartPolicy: Never
      containers:
        - name: close
          {{- toYaml $container | nindent 10 }}
          # A pool that is down already must not keep Helm from going on.
          command: [sh, -c, 'kvtarn close || true']
          env:
            - {name: KVTARN_ADDRESS, value: {{ include "kvtarn.address" . | quote }}}
            - {name: KVTARN_TOKEN_FILE, value: /etc/kvtarn/token}
          resources:
            requests: {cpu: 250m, memory: 256Mi}
          volumeMounts:
            - {name: token, mountPath: /etc/kvtarn, readOnly: true}
      volumes:
        {{- include "kvtarn.tokenVolume" (list . "token") | nindent 8 }}
