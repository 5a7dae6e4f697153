# shellcheck shell=sh
# Starts one member of the chart's etcd, and trusts its disk only if etcd cannot do without it (R12 in docs/rules.md).
#
#   The other members are a quorum:  it erases its disk, and joins them as a learner.
#   Otherwise, if it has a disk:     it starts on that, as every member must after a power cut.
#   Otherwise:                       it waits. Once all three are waiting, the first begins a new cluster.
#
# POD_NAME and POD_IP are its own. MEMBERS has NAME=HOST for each of the three. VOLUME is its disk.
# The arguments are further flags for etcd.
set -eu
data=$VOLUME/data
case $POD_IP in *:*) ip="[$POD_IP]" ;; *) ip=$POD_IP ;; esac
others=
for member in $MEMBERS; do
  case $member in "$POD_NAME"=*) host=${member#*=} ;; *) others="$others ${member#*=}" ;; esac
done
peer_url=http://$host:2380

# ask PATH JSON
# Prints the first answer that another member gives.
ask() {
  for other in $others; do
    if curl --silent --fail --noproxy '*' --max-time 2 --data "$2" "http://$other:2379/v3/$1"; then return; fi
  done
  return 1
}

# The read succeeds only on a member of a quorum, and brings that member's list up to date.
list_members() {
  ask kv/range '{"key": "AA=="}' >/dev/null && ask cluster/member/list '{}'
}

# own FIELD
# Prints that field of this member's entry in $listing, or nothing.
own() {
  printf '%s' "$listing" | jq --raw-output --arg url "$peer_url" ".members[] | select(.peerURLs[0] == \$url) | .$1 // empty"
}

# Sets $cluster to etcd's list of members, with this one as a new learner. A step that fails may have worked all the same.
enrol_as_learner() {
  id=$(own ID)
  if [ -n "$id" ]; then ask cluster/member/remove "{\"ID\": \"$id\"}" >/dev/null || return; fi
  rm -rf "$data"
  listing=$(ask cluster/member/add "{\"peerURLs\": [\"$peer_url\"], \"isLearner\": true}") || return
  cluster=
  for member in $MEMBERS; do
    url=http://${member#*=}:2380
    case $listing in *\""$url"\"*) cluster=${cluster:+$cluster,}${member%%=*}=$url ;; esac
  done
}

# etcd refuses until the learner has caught up.
get_a_vote() {
  until listing=$(list_members) && [ -z "$(own isLearner)" ]; do
    [ -z "$listing" ] || ask cluster/member/promote "{\"ID\": \"$(own ID)\"}" >/dev/null || true
    sleep 0.5
  done
}

# A member shows that its disk is empty by answering on port 2381. The server for that is an etcd that holds nothing.
sign=
raise_sign() {
  echo "This member's disk is empty, so it waits until the others are a quorum, or are both empty too."
  rm -rf "$VOLUME/sign"
  etcd --data-dir="$VOLUME/sign" --listen-client-urls="http://$ip:2381" --advertise-client-urls="http://$ip:2381" \
    --listen-peer-urls="http://$ip:2382" >/dev/null 2>&1 &
  sign=$!
}

lower_sign() {
  [ -z "$sign" ] || { kill -KILL "$sign" && wait "$sign"; } 2>/dev/null || true
  rm -rf "$VOLUME/sign"
}

others_are_empty() {
  for other in $others; do
    curl --silent --fail --noproxy '*' --max-time 2 "http://$other:2381/version" >/dev/null || return
  done
}

trap 'exit 143' TERM
state=existing cluster=$POD_NAME=$peer_url tries=0
while true; do
  tries=$((tries + 1))
  if listing=$(list_members); then
    if enrol_as_learner; then break; fi
  elif [ -d "$data/member/wal" ]; then
    # If this member was their leader, the others need a moment to elect another.
    if [ $tries -ge 3 ]; then break; fi
  elif [ "${MEMBERS%%=*}" = "$POD_NAME" ] && others_are_empty; then
    state=new
    break
  elif [ -z "$sign" ]; then
    raise_sign
  fi
  sleep 0.5
done
lower_sign

get_a_vote &
exec etcd --name="$POD_NAME" --data-dir="$data" --initial-cluster="$cluster" --initial-cluster-state=$state \
  --listen-client-urls="http://$ip:2379" --advertise-client-urls="http://$host:2379" \
  --listen-peer-urls="http://$ip:2380" --initial-advertise-peer-urls="$peer_url" "$@"
