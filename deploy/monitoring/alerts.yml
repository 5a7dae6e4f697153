# A critical alert means that users are affected or that a promise is in doubt. A warning can wait for the
# morning. The failure of one node is neither: the pool repairs itself.
groups:
  - name: kvtarn
    rules:
      - alert: KvtarnShardsWithoutLeader
        expr: max by (pool) (kvtarn_meta_pool_shards) - sum by (pool) (kvtarn_meta_led_shards) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no leader that can be scraped. Run `kvtarn status`."

      - alert: KvtarnShardsStalled
        expr: sum by (pool) (kvtarn_meta_stalled_shards) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards answer nothing. Are etcd and a metadata server both down? Run `kvtarn status`."

      - alert: KvtarnNoMetadataServer
        expr: max by (pool) (up{job="kvtarn-meta"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No metadata server can be scraped. If they are down, every read misses.

      - alert: KvtarnEtcdUnreachable
        expr: max by (pool) (kvtarn_meta_etcd_reachable) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No metadata server reaches etcd. No shard can fail over, so the loss of one metadata server stops the pool.

      - alert: KvtarnObjectsHeld
        expr: max by (pool) (kvtarn_meta_hold) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: etcd may have lost writes, so every older object misses. Repeat recent Removes and Clears, then run `kvtarn release`.

      - alert: KvtarnReplicasWithheld
        expr: kvtarn_node_withheld_replicas > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has replicas that may have missed a Remove before an upgrade. They miss until `kvtarn release NODE`."

      - alert: KvtarnManyNodesAbsent
        # A metadata server knows nothing of the nodes that left before it started, or over an hour ago. So its count
        # is also compared with the nodes that Prometheus is told to scrape, and with zero.
        expr: >-
          max by (pool) (kvtarn_meta_nodes{state="up"}) / max by (pool) (sum without (state) (kvtarn_meta_nodes{state!="drained"})) < 0.9
          or max by (pool) (sum without (state) (kvtarn_meta_nodes{state=~"up|drained"})) / count by (pool) (up{job="kvtarn-node"}) < 0.9
          or max by (pool) (kvtarn_meta_nodes{state="up"}) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the nodes are up."

      - alert: KvtarnGuardFiredUnderLease
        expr: sum by (pool) (increase(kvtarn_meta_complaints_under_lease_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A leased replica was missing or damaged. No wrong byte was returned. Unless a node or disk has just failed, report a bug.

      - alert: KvtarnMetadataServerDown
        expr: up{job="kvtarn-meta"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped. Restart it, or retire it."

      - alert: KvtarnShardsShortOfCopies
        expr: sum by (pool) (kvtarn_meta_short_shards) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards are short of an in-sync copy."

      - alert: KvtarnRepeatedFailovers
        # One failure moves at most every shard once.
        expr: sum by (pool) (increase(kvtarn_meta_failovers_total[30m])) > 1.5 * max by (pool) (kvtarn_meta_pool_shards)
        labels: {severity: warning}
        annotations:
          summary: Leaders keep failing. Look for a metadata server that is starved of CPU or losing packets.

      - alert: KvtarnRequestsShed
        expr: sum by (pool) (rate(kvtarn_meta_deferred_requests_total{reason="shed"}[5m])) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The metadata servers are overloaded and turn requests away. Add one.

      - alert: KvtarnSlowLookups
        expr: histogram_quantile(0.99, sum by (pool, le) (rate(kvtarn_meta_lookup_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: One lookup in a hundred waits over 50 ms for the other metadata servers.

      - alert: KvtarnRepairStuck
        expr: >-
          sum by (pool) (kvtarn_meta_under_replicated_objects) > 0
          and sum by (pool) (rate(kvtarn_meta_made_copies_total{purpose="repair"}[5m])) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} objects are short of a replica, and none is being repaired. Are enough nodes up?"

      - alert: KvtarnEarlyEviction
        expr: histogram_quantile(0.5, sum by (pool, le) (rate(kvtarn_meta_eviction_age_seconds_bucket[15m]))) < 60
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Most objects are evicted within a minute of their last use. The pool is too small for its traffic.

      - alert: KvtarnSlowNode
        # A mark lapses now and then, so this looks at an average.
        expr: max by (pool) (avg_over_time(kvtarn_meta_slow_nodes[10m])) > 0.5
        labels: {severity: warning}
        annotations:
          summary: A node is far slower than the others, and is being avoided. `kvtarn status` names it; check its link.

      - alert: KvtarnUnreachableNodes
        expr: max by (pool) (kvtarn_meta_unreachable_nodes) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Clients cannot reach nodes that the metadata servers hear. `kvtarn status` names them; check the network.

      - alert: KvtarnPayloadStuck
        expr: kvtarn_node_payload_stuck > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is heard, but cannot move payload. Check the network's MTU, and for forbidden system calls."

      - alert: KvtarnNodeStaysDrained
        expr: kvtarn_node_draining > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has taken no replicas for an hour. Stop it, or run kvtarn drain --cancel."

      - alert: KvtarnSsdFailed
        expr: kvtarn_node_ssd_failed > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is running without its SSD. Its log says why."

      - alert: KvtarnDamagedReplicas
        expr: increase(kvtarn_node_damaged_replicas_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Stored bytes changed on {{ $labels.instance }}. Check its disk and memory."

      - alert: KvtarnSsdWear
        # Above the default of --ssd-writes-per-day. Set it to your drives' rating.
        expr: >-
          increase(kvtarn_node_ssd_written_bytes_total[1d])
          / ignoring (tier) (kvtarn_node_capacity_bytes{tier="ssd"} > 0) > 3.5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} overwrote its SSD more than 3.5 times in a day."
