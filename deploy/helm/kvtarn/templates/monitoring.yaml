{{- if .Values.monitoring.enabled }}
{{- range $component := list "meta" "node" }}
{{- $part := list $ $component }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  {{- include "kvtarn.metadata" $part | nindent 2 }}
    {{- with $.Values.monitoring.labels }}{{ toYaml . | nindent 4 }}{{ end }}
spec:
  selector:
    matchLabels: {{- include "kvtarn.labels" $part | nindent 6 }}
  podMetricsEndpoints:
    - port: http
      interval: 15s
      authorization:
        credentials: {name: {{ quote $.Values.tokenSecret }}, key: monitor-token}
      # The alerts and the dashboard go by these two labels.
      relabelings:
        - {targetLabel: job, replacement: kvtarn-{{ $component }}}
        - {targetLabel: pool, replacement: "{{ $.Release.Namespace }}/{{ $.Release.Name }}"}
---
{{- end }}
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  {{- include "kvtarn.metadata" (list . "alerts") | nindent 2 }}
    {{- with .Values.monitoring.labels }}{{ toYaml . | nindent 4 }}{{ end }}
spec: {{- .Files.Get "files/alerts.yml" | nindent 2 }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "kvtarn.metadata" (list . "dashboard") | nindent 2 }}
    grafana_dashboard: "1"
data:
  kvtarn.json: | {{- .Files.Get "files/dashboard.json" | nindent 4 }}
{{- end }}
