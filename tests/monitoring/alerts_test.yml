# For `promtool test rules`. Each case gives the series and then every alert that fires, so it also shows that
# the others stay quiet.
rule_files: [../../deploy/monitoring/alerts.yml]

tests:
  - name: a busy pool that has lost one node in twenty, and one leader once, and had thirty drained, raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="kvtarn-meta", instance="a"}', values: 1x30 0x2 1x90}
      - {series: 'up{job="kvtarn-meta", instance="b"}', values: 1x120}
      - {series: 'up{job="kvtarn-node", instance="n"}', values: 0x120}
      - {series: 'kvtarn_meta_pool_shards{instance="b"}', values: 64x120}
      - {series: 'kvtarn_meta_led_shards{instance="a"}', values: 64x30 0x90}
      - {series: 'kvtarn_meta_led_shards{instance="b"}', values: 0x30 64x90}
      - {series: 'kvtarn_meta_failovers_total{instance="b"}', values: 0x30 64x90}
      - {series: 'kvtarn_meta_short_shards{instance="b"}', values: 0x30 64x2 0x90}
      - {series: 'kvtarn_meta_etcd_reachable{instance="a"}', values: 0x120}
      - {series: 'kvtarn_meta_etcd_reachable{instance="b"}', values: 1x120}
      - {series: 'kvtarn_meta_nodes{instance="b", state="up"}', values: 19x120}
      - {series: 'kvtarn_meta_nodes{instance="b", state="absent"}', values: 1x120}
      - {series: 'kvtarn_meta_nodes{instance="b", state="drained"}', values: 30x120}
      - {series: 'kvtarn_meta_under_replicated_objects{instance="b"}', values: 9000-10x120}
      - {series: 'kvtarn_meta_made_copies_total{purpose="repair"}', values: 0+10x120}
      - {series: 'kvtarn_meta_deferred_requests_total{reason="misdirected"}', values: 0+600x120}
      - {series: 'kvtarn_meta_deferred_requests_total{reason="shed"}', values: 0x30 5000x90}
      - {series: kvtarn_meta_complaints_under_lease_total, values: 3x120}
      - {series: 'kvtarn_meta_lookup_seconds_bucket{le="0.05"}', values: 0+995x120}
      - {series: 'kvtarn_meta_lookup_seconds_bucket{le="1"}', values: 0+1000x120}
      - {series: 'kvtarn_meta_lookup_seconds_bucket{le="+Inf"}', values: 0+1000x120}
      - {series: 'kvtarn_meta_eviction_age_seconds_bucket{le="60"}', values: 0+40x120}
      - {series: 'kvtarn_meta_eviction_age_seconds_bucket{le="600"}', values: 0+100x120}
      - {series: 'kvtarn_meta_eviction_age_seconds_bucket{le="+Inf"}', values: 0+100x120}
      - {series: 'kvtarn_node_ssd_failed{instance="m"}', values: 0x120}
      - {series: 'kvtarn_node_damaged_replicas_total{instance="m"}', values: 0x120}
      - {series: 'kvtarn_node_capacity_bytes{instance="m", tier="ssd"}', values: 400x120}
      - {series: 'kvtarn_node_ssd_written_bytes_total{instance="m"}', values: 0+10x120}
    promql_expr_test:
      - {eval_time: 2h, expr: 'count_over_time(ALERTS{alertstate="firing"}[2h])', exp_samples: []}

  - name: every metadata server of one pool is down
    interval: 1m
    input_series:
      - {series: 'up{job="kvtarn-meta", instance="a", pool="east"}', values: 0x10}
      - {series: 'up{job="kvtarn-meta", instance="b", pool="west"}', values: 1x10}
    promql_expr_test:
      - eval_time: 10m
        expr: &firing count by (alertname, pool) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="KvtarnNoMetadataServer", pool="east"}', value: 1}
          - {labels: '{alertname="KvtarnMetadataServerDown", pool="east"}', value: 1}

  - name: etcd has been restored, and nobody has released the objects
    interval: 1m
    input_series:
      - {series: 'kvtarn_meta_hold{instance="a", pool="east"}', values: 1x10}
      - {series: 'kvtarn_meta_hold{instance="b", pool="west"}', values: 1x5 0x5}
      - {series: 'kvtarn_node_withheld_replicas{instance="n", pool="west"}', values: 7x10}
    promql_expr_test:
      - eval_time: 10m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KvtarnObjectsHeld", pool="east"}', value: 1}
          - {labels: '{alertname="KvtarnReplicasWithheld", pool="west"}', value: 1}

  - name: etcd is lost, and then a metadata server
    interval: 1m
    input_series:
      - {series: 'kvtarn_meta_etcd_reachable{instance="a"}', values: 0x20}
      - {series: 'kvtarn_meta_pool_shards{instance="a"}', values: 64x20}
      - {series: 'kvtarn_meta_led_shards{instance="a"}', values: 43x20}
      - {series: 'kvtarn_meta_short_shards{instance="a"}', values: 43x20}
      - {series: 'kvtarn_meta_stalled_shards{instance="a"}', values: 43x20}
    promql_expr_test:
      - eval_time: 20m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KvtarnEtcdUnreachable"}', value: 1}
          - {labels: '{alertname="KvtarnShardsWithoutLeader"}', value: 1}
          - {labels: '{alertname="KvtarnShardsStalled"}', value: 1}
          - {labels: '{alertname="KvtarnShardsShortOfCopies"}', value: 1}
    alert_rule_test:
      - eval_time: 20m
        alertname: KvtarnShardsWithoutLeader
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "21 shards have no leader that can be scraped. Run `kvtarn status`."}

  - name: too few nodes are left to repair anything
    interval: 1m
    input_series:
      - {series: 'kvtarn_meta_nodes{instance="a", state="up"}', values: 1x30}
      - {series: 'kvtarn_meta_nodes{instance="a", state="absent"}', values: 3x30}
      - {series: kvtarn_meta_under_replicated_objects, values: 70x30}
      - {series: 'kvtarn_meta_made_copies_total{purpose="repair"}', values: 5x30}
      - {series: 'kvtarn_meta_made_copies_total{purpose="fan_out"}', values: 0+9x30}
    promql_expr_test:
      - eval_time: 30m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KvtarnManyNodesAbsent"}', value: 1}
          - {labels: '{alertname="KvtarnRepairStuck"}', value: 1}

  - name: after a power cut, the metadata servers have heard of none of one pool's nodes, and of half of another's
    interval: 1m
    input_series:
      - {series: 'kvtarn_meta_nodes{instance="a", pool="east", state="up"}', values: 0x30}
      - {series: 'kvtarn_meta_nodes{instance="b", pool="west", state="up"}', values: 1x30}
      - {series: 'up{job="kvtarn-node", instance="m", pool="west"}', values: 1x30}
      - {series: 'up{job="kvtarn-node", instance="n", pool="west"}', values: 0x30}
    promql_expr_test:
      - eval_time: 30m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KvtarnManyNodesAbsent", pool="east"}', value: 1}
          - {labels: '{alertname="KvtarnManyNodesAbsent", pool="west"}', value: 1}

  - name: the pool is overloaded
    interval: 1m
    input_series:
      - {series: kvtarn_meta_pool_shards, values: 64x60}
      - {series: kvtarn_meta_failovers_total, values: 0+4x60}
      - {series: 'kvtarn_meta_deferred_requests_total{reason="shed"}', values: 0+600x60}
      - {series: 'kvtarn_meta_lookup_seconds_bucket{le="0.05"}', values: 0+985x60}
      - {series: 'kvtarn_meta_lookup_seconds_bucket{le="1"}', values: 0+1000x60}
      - {series: 'kvtarn_meta_lookup_seconds_bucket{le="+Inf"}', values: 0+1000x60}
      - {series: 'kvtarn_meta_eviction_age_seconds_bucket{le="60"}', values: 0+60x60}
      - {series: 'kvtarn_meta_eviction_age_seconds_bucket{le="+Inf"}', values: 0+100x60}
    promql_expr_test:
      - eval_time: 1h
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KvtarnRepeatedFailovers"}', value: 1}
          - {labels: '{alertname="KvtarnRequestsShed"}', value: 1}
          - {labels: '{alertname="KvtarnSlowLookups"}', value: 1}
          - {labels: '{alertname="KvtarnEarlyEviction"}', value: 1}

  - name: a node is slow, though its mark lapses now and then
    interval: 1m
    input_series:
      - {series: kvtarn_meta_slow_nodes, values: 0x20 1 0x28 1x4 0 1x4}
    promql_expr_test:
      - eval_time: 25m
        expr: *firing
        exp_samples: []
      - eval_time: 1h
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KvtarnSlowNode"}', value: 1}

  - name: a rack is cut off from the clients, first for a moment and then for good
    interval: 1m
    input_series:
      - {series: kvtarn_meta_unreachable_nodes, values: 0x9 3 0x9 3x10}
    promql_expr_test:
      - eval_time: 11m
        expr: *firing
        exp_samples: []
      - eval_time: 30m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="KvtarnUnreachableNodes"}', value: 1}

  - name: one node cannot move payload, and another could not for a moment
    interval: 1m
    input_series:
      - {series: 'kvtarn_node_payload_stuck{instance="stuck"}', values: 0x30 1x30}
      - {series: 'kvtarn_node_payload_stuck{instance="brief"}', values: 0x59 1}
    promql_expr_test:
      - eval_time: 1h
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="KvtarnPayloadStuck", instance="stuck"}', value: 1}

  - name: one node is being drained, and another has come back drained
    interval: 1m
    input_series:
      - {series: 'kvtarn_node_draining{instance="leaving"}', values: 0x60 1x10}
      - {series: 'kvtarn_node_draining{instance="back"}', values: 1x70}
    promql_expr_test:
      - eval_time: 70m
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="KvtarnNodeStaysDrained", instance="back"}', value: 1}

  - name: one disk has died, and another is worn and corrupts a chunk
    interval: 1m
    input_series:
      - {series: 'kvtarn_node_ssd_failed{instance="dead"}', values: 0x30 1x30}
      - {series: 'kvtarn_node_capacity_bytes{instance="dead", tier="ssd"}', values: 900x30 0x30}
      - {series: 'kvtarn_node_ssd_written_bytes_total{instance="dead"}', values: 0+1x30 30x30}
      - {series: 'kvtarn_node_capacity_bytes{instance="worn", tier="ssd"}', values: 100x60}
      - {series: 'kvtarn_node_ssd_written_bytes_total{instance="worn"}', values: 0+10x60}
      - {series: 'kvtarn_node_damaged_replicas_total{instance="worn"}', values: 0x55 1x5}
      - {series: kvtarn_meta_complaints_under_lease_total, values: 0x55 1x5}
    promql_expr_test:
      - eval_time: 1h
        expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="KvtarnSsdFailed", instance="dead"}', value: 1}
          - {labels: '{alertname="KvtarnSsdWear", instance="worn"}', value: 1}
          - {labels: '{alertname="KvtarnDamagedReplicas", instance="worn"}', value: 1}
          - {labels: '{alertname="KvtarnGuardFiredUnderLease"}', value: 1}
