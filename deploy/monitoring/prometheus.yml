# Merge this into your Prometheus's settings. The alerts and the dashboard rely on the two job names. To watch
# several pools, give each one's targets a label `pool`.
rule_files: [alerts.yml]

scrape_configs:
  - job_name: kvtarn-meta
    scrape_interval: 15s
    # Made by `kvtarn token --monitor`. Leave this out if the pool has no token.
    authorization: {credentials_file: /etc/prometheus/kvtarn-token}
    file_sd_configs:
      # [{"targets": ["10.0.0.1:7002", ...]}]
      - files: [/etc/prometheus/kvtarn-meta.json]

  - job_name: kvtarn-node
    scrape_interval: 15s
    authorization: {credentials_file: /etc/prometheus/kvtarn-token}
    file_sd_configs:
      - files: [/etc/prometheus/kvtarn-node.json]
