{{- $roll := list . "roll" }}
{{- $name := include "kvtarn.name" $roll }}
{{- $ours := printf "app.kubernetes.io/name=kvtarn,app.kubernetes.io/instance=%s,app.kubernetes.io/component" .Release.Name }}
{{- $digest := include "kvtarn.nodeDigest" . }}
# Replaces the nodes' pods that are out of date, a rack at a time, or all at once if the metadata servers are stopped.
# Each revision of the release has its own Job, so an upgrade or a rollback ends the roll that is under way and begins another.
# It is no hook: Helm would not wait so long.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ include "kvtarn.rollJob" . }}
  namespace: {{ quote .Release.Namespace }}
  labels: {{- include "kvtarn.labels" $roll | nindent 4 }}
spec:
  # A roll that has stopped is not tried again, since each try could take down more nodes. One whose pod was lost is.
  podFailurePolicy:
    rules:
      - action: FailJob
        onExitCodes: {containerName: roll, operator: In, values: [3]}
        onPodConditions: []  # The schema of Kubernetes 1.27 wants both.
  template:
    metadata:
      labels: {{- include "kvtarn.labels" $roll | nindent 8 }}
    spec:
      {{- include "kvtarn.pod" . | nindent 6 }}
      serviceAccountName: {{ $name }}
      restartPolicy: Never
      containers:
        - name: roll
          {{- include "kvtarn.container" . | nindent 10 }}
          command:
            - sh
            - -c
            - |
              . /scripts/api.sh
              if no_pods "$STALE_NODES" ""; then exit; fi
              await_no_pods "$JANITORS,kvtarn/digest!={{ $digest }}" "" && await_no_pods "$JANITORS" status.phase=Pending ||
                echo "Some machines do not have the image yet. Going on without waiting for them."
              {{- if .Values.meta.stopped }}
              await_no_pods "{{ $ours }}=meta" "" || { echo "Some metadata servers have not stopped."; exit 3; }
              pods DELETE "$STALE_NODES" "" >/dev/null
              await_no_pods "$STALE_NODES" "" && await_no_pods "{{ $ours }}=node" status.phase=Pending ||
                { echo "Some nodes have not restarted."; exit 3; }
              echo "Every node has restarted. Now upgrade with --set meta.stopped=false."
              {{- else }}
              exec kvtarn roll --nodes-only --run '. /scripts/api.sh; replace_pod "$1" "$STALE_NODES"'
              {{- end }}
          env:
            - {name: STALE_NODES, value: "{{ $ours }}=node,kvtarn/digest!={{ $digest }}"}
            - {name: JANITORS, value: "{{ $ours }}=janitor"}
            - {name: KVTARN_ADDRESS, value: {{ include "kvtarn.address" . | quote }}}
            - {name: KVTARN_TOKEN_FILE, value: /etc/kvtarn/token}
          resources:
            requests: {cpu: 250m, memory: 256Mi}
          volumeMounts:
            - {name: token, mountPath: /etc/kvtarn, readOnly: true}
            - {name: scripts, mountPath: /scripts}
      volumes:
        {{- include "kvtarn.tokenVolume" (list . "monitor-token") | nindent 8 }}
        - name: scripts
          configMap: {name: {{ include "kvtarn.name" (list . "scripts") }}}
---
apiVersion: v1
kind: ServiceAccount
metadata: {{- include "kvtarn.metadata" $roll | nindent 2 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {{- include "kvtarn.metadata" $roll | nindent 2 }}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list, deletecollection]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {{- include "kvtarn.metadata" $roll | nindent 2 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}, namespace: {{ quote .Release.Namespace }}}
