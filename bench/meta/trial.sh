# Source this. `try NAME FLAG...` prints one line of a run at ten times the target load, and PROFILE=1 adds each thread's share.
try() {
  local name=$1; shift
  timeout "${LIMIT:-50}" build/release/kvtarn bench meta --json --nodes 1800 --seconds 4 --objects "${KEYS:-10000000}" \
    --lookups $((${X:-10} * 120000)) --puts $((${X:-10} * 15000)) --object-bytes "${BYTES:-229376}" --chunk-ms "${MS:-0.2}" --drivers "${DRIVERS:-5}" "$@" >/tmp/out.json 2>/tmp/err &
  local bench=$! last=
  while kill -0 $bench 2>/dev/null; do
    sleep 1
    [[ ${PROFILE:-} ]] || continue
    pid=$(pgrep -f '^[^ ]*kvtarn meta' | tail -1)
    [[ $pid ]] && last+=$(top -H -b -n2 -d0.7 -p "$pid" | awk '/^top/{n++} n==2&&$1~/^[0-9]+$/&&$9>4{s+=$9;l=l" "substr($12,7,3)int($9)} END{print int(s) l}')$'\n'
  done
  python3 - "$name" <<'P' || tail -c 100 /tmp/err
import json, sys
try: r = json.load(open("/tmp/out.json"))
except Exception: sys.exit(sys.argv[1] + " failed")
print(sys.argv[1], "L", int(r["lookups_per_s"] / 1e3), "P", int(r["puts_per_s"] / 1e3), "ms", r["lookup_p50_ms"], r["lookup_p99_ms"], r["put_p99_ms"], "shed", r["shed"]["all"],
      "B", r["rss_bytes_per_object"], "c", r["busiest_server_cores"], r["busiest_driver_cores"], "F", int(r["received_per_s"]["frames"] / 1e3), "ord", int(r["orders_per_s"] / 1e3),
      "ld", int(r["load_s"]), "bad", r["lost_objects"] + r["wrong_answers"] + r["lease_violations"], *([r["failover_ms"]] if r["failover_ms"] else []))
P
  [[ -z $last ]] || sort -n <<<"$last" | tail -1
}
