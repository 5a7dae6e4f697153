# shellcheck shell=sh
# The little that the chart asks of Kubernetes. Its pods run this text, and then call one of the functions.
set -eu
account=/var/run/secrets/kubernetes.io/serviceaccount

# api METHOD PATH [CURL_ARGUMENT...]
api() {
  method=$1 path=$2
  shift 2
  case $KUBERNETES_SERVICE_HOST in *:*) host="[$KUBERNETES_SERVICE_HOST]" ;; *) host=$KUBERNETES_SERVICE_HOST ;; esac
  # The token goes through a pipe, and so stays out of process listings.
  printf 'Authorization: Bearer %s\n' "$(cat $account/token)" |
    curl --silent --show-error --fail --retry 5 --retry-all-errors --max-time 30 \
      --cacert $account/ca.crt --header @- --get --request "$method" "$@" "https://$host:$KUBERNETES_SERVICE_PORT/api/v1/$path"
}

# pods METHOD LABEL_SELECTOR FIELD_SELECTOR
pods() {
  api "$1" "namespaces/$(cat $account/namespace)/pods" \
    --data-urlencode "labelSelector=$2" --data-urlencode "fieldSelector=$3"
}

# no_pods LABEL_SELECTOR FIELD_SELECTOR
# Succeeds only if Kubernetes says so. jq's own exit status will not do, since it is 0 when there is no input.
no_pods() {
  [ "$(pods GET "$1" "$2" | jq '.items == []')" = true ]
}

# await_no_pods LABEL_SELECTOR FIELD_SELECTOR
# Fails if some are left after ten minutes.
await_no_pods() {
  for _ in $(seq 600); do
    if no_pods "$1" "$2"; then return; fi
    sleep 1
  done
  return 1
}

# describe_rack MACHINE LABEL
# Prints the machine's label as a line of a node's settings file, or nothing if it has none.
describe_rack() {
  machine=$(api GET "nodes/$1")
  printf '%s' "$machine" | jq --raw-output --arg name "$2" '.metadata.labels[$name] // empty | "rack = \(tojson)"'
}

# own_machine [CURL_ARGUMENT...]
# Lists the pod's machine, or nothing once that has been deleted.
own_machine() {
  api GET nodes --data-urlencode "fieldSelector=metadata.name=$KVTARN_NAME" "$@"
}

# For jq: whether a machine is being deleted, or has one of $taints. The variable DEPARTURE_TAINTS lists those.
# shellcheck disable=SC2016
is_leaving='.metadata.deletionTimestamp != null or any(.spec.taints[]?.key; IN($taints[]))'

# keep_departing
# Until it gets SIGTERM, orders the drain again whenever the command has ended: it may have failed, or have found the
# pool closed. It leaves no command behind that could still give the order.
keep_departing() {
  trap 'kill -KILL $! 2>/dev/null || true; wait; exit' TERM
  while true; do
    kvtarn depart "$KVTARN_NAME" --within "$DEPARTURE_TIME" &
    wait $! || true
    sleep 10 &
    wait $!
  done
}

# follow_machine
# Runs beside a node, and has it drain for as long as its machine is leaving. Most tools that remove a machine do not
# end a DaemonSet's pod first, so no stop hook would run.
follow_machine() {
  while true; do
    # A watch begins with the machine as it is, and then tells of each change.
    own_machine --retry 0 --no-buffer --max-time 70 --data 'watch=1&resourceVersion=0&timeoutSeconds=60' |
      jq --unbuffered --argjson taints "$DEPARTURE_TAINTS" \
        "select(.object.kind == \"Node\") | .type == \"DELETED\" or (.object | $is_leaving)" || true
    sleep 2
  done | {
    # A departure ends with the node, so none is left from an earlier container.
    departer='' may_drain=false
    while read -r leaving; do
      if [ "$leaving" = true ]; then
        [ -z "$departer" ] || continue
        keep_departing &
        departer=$! may_drain=true
      elif $may_drain; then
        [ -z "$departer" ] || { kill "$departer" && wait "$departer"; } || true
        departer=
        # If this fails, the next line has it tried again.
        if kvtarn depart "$KVTARN_NAME" --cancel </dev/null; then may_drain=false; fi
      fi
    done
  }
}

# depart_if_leaving
# In a stop hook: waits for the drain if the machine is leaving, or has been deleted. Any other stop is taken for a
# restart, and so is one about which Kubernetes does not answer soon.
depart_if_leaving() {
  leaving=$(own_machine --retry 1 --max-time 5 | jq --argjson taints "$DEPARTURE_TAINTS" ".items | all($is_leaving)")
  if [ "$leaving" = true ]; then kvtarn depart "$KVTARN_NAME" --within "$DEPARTURE_TIME"; fi
}

# replace_pod MACHINE LABEL_SELECTOR
# Returns once the pod has gone, if there was one. Its DaemonSet then starts another.
replace_pod() {
  pods DELETE "$2" "spec.nodeName=$1" >/dev/null
  await_no_pods "$2" "spec.nodeName=$1"
}
