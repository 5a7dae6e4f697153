# shellcheck shell=sh
# Runs a metadata server, unless this pod's has been retired. Kubernetes restarts a container that has exited, and a
# new server would join the pool again. The argument is a file that lasts as long as the pod.
set -eu
if [ -e "$1" ]; then
  echo "This server has been retired. Lower meta.servers, or delete this pod to have it join again."
  exit 0
fi
stopping=false
kvtarn meta &
server=$!
trap 'stopping=true; kill "$server"' TERM
# A server that has not been told to stop exits with 0 only when it has been retired.
if wait "$server"; then status=0; else status=$?; fi
if $stopping; then
  wait "$server"
elif [ $status = 0 ]; then
  touch "$1"
else
  exit $status
fi
