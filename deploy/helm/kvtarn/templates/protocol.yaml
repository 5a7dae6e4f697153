{{- if not .Values.meta.stopped }}
{{- $check := list . "protocol" }}
# Runs the new image against the pool before Helm changes anything, and ends an upgrade or a rollback that could not roll.
apiVersion: batch/v1
kind: Job
metadata:
  {{- include "kvtarn.metadata" $check | nindent 2 }}
  annotations:
    helm.sh/hook: pre-upgrade,pre-rollback
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  template:
    metadata:
      labels: {{- include "kvtarn.labels" $check | nindent 8 }}
    spec:
      {{- include "kvtarn.pod" . | nindent 6 }}
      automountServiceAccountToken: false
      restartPolicy: Never
      containers:
        - name: protocol
          {{- include "kvtarn.container" . | nindent 10 }}
          # No other trouble stops it, since the upgrade may be the cure.
          command:
            - sh
            - -c
            - |
              kvtarn status 2>&1 | grep 'protocol version' || exit 0
              echo "This image cannot join the running pool, so nothing was changed. To stop and start the pool,"
              echo "upgrade with --set meta.stopped=true, and follow the notes that Helm prints."
              exit 1
          terminationMessagePolicy: FallbackToLogsOnError
          env:
            - {name: KVTARN_ADDRESS, value: {{ include "kvtarn.address" . | quote }}}
            - {name: KVTARN_TOKEN_FILE, value: /etc/kvtarn/token}
          resources:
            requests: {cpu: 250m, memory: 256Mi}
          volumeMounts:
            - {name: token, mountPath: /etc/kvtarn, readOnly: true}
      volumes:
        {{- include "kvtarn.tokenVolume" (list . "monitor-token") | nindent 8 }}
{{- end }}
