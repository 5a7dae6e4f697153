{{- $janitor := list . "janitor" }}
{{- $settings := include "kvtarn.variables" .Values.node.settings | fromYaml }}
{{- $folder := get $settings "KVTARN_MEMORY_DIR" | default (include "kvtarn.memoryFolder" .) }}
# An idle pod beside each node, which does what the node's own cannot.
# - It is replaced before the roll, so every machine has the new image by the time that its node stops.
# - A node that stops leaves its memory in /dev/shm, for its next pod. If none comes, this gives the memory back:
#   after the nodes' keep-memory, or just before it ends with no successor, as when the chart is uninstalled.
#   A successor starts first, and shows itself by its share of the folder's lock.
apiVersion: apps/v1
kind: DaemonSet
metadata: {{- include "kvtarn.metadata" $janitor | nindent 2 }}
spec:
  selector:
    matchLabels: {{- include "kvtarn.labels" $janitor | nindent 6 }}
  updateStrategy:
    rollingUpdate: {maxSurge: 100%, maxUnavailable: 0}
  template:
    metadata:
      labels:
        {{- include "kvtarn.labels" $janitor | nindent 8 }}
        kvtarn/digest: {{ include "kvtarn.nodeDigest" . }}
    spec:
      {{- include "kvtarn.pod" . | nindent 6 }}
      nodeSelector: {{ toJson .Values.node.nodeSelector }}
      tolerations: {{ toJson .Values.node.tolerations }}
      automountServiceAccountToken: false
      # It may have to outlast its node's stop hook, and then the default keep-memory.
      terminationGracePeriodSeconds: {{ add .Values.node.departure.drainSeconds 7515 }}
      containers:
        - name: janitor
          {{- include "kvtarn.container" . | nindent 10 }}
          command:
            - sh
            - -c
            - |
              case $HOST_IP in *:*) node="[$HOST_IP]" ;; *) node=$HOST_IP ;; esac
              mkdir -p "$LOCK"
              exec 9<"$LOCK"
              flock --shared 9
              last_act() {
                flock --unlock 9
                sleep 70
                # A node that still runs may be waiting for the pool's consent, or for the roll. It may also stay,
                # if only this pod was deleted, so its memory is then kept for the usual time.
                after=30s
                while flock --nonblock 9; do
                  flock --unlock 9
                  if ! curl --silent --max-time 5 --output /dev/null "http://$node:{{ add1 .Values.node.port }}/healthz"; then
                    kvtarn release-memory --after "$after" "$FOLDER"
                    return
                  fi
                  after=$KEEP
                  kvtarn release-memory --after "$after" "$FOLDER"
                  sleep 10
                done
              }
              trap 'last_act; exit' TERM
              while true; do
                { kvtarn release-memory --after "$KEEP" "$FOLDER"; sleep 60; } &
                wait
              done
          env:
            - name: HOST_IP
              valueFrom: {fieldRef: {fieldPath: status.hostIP}}
            - {name: FOLDER, value: {{ quote $folder }}}
            - {name: LOCK, value: /dev/shm/kvtarn-janitors-{{ clean $folder | sha256sum | trunc 16 }}}
            - {name: KEEP, value: {{ get $settings "KVTARN_KEEP_MEMORY" | default "1h" | quote }}}
          resources:
            requests: {cpu: 1m, memory: 16Mi}
          volumeMounts:
            - {name: shm, mountPath: /dev/shm}
      volumes:
        - name: shm
          hostPath: {path: /dev/shm, type: Directory}
