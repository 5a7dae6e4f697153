# shellcheck shell=sh
# Runs a metadata server, unless this pod's has been retired. Kubernetes restarts a container that has exited, and a
# new server would join the pool again. The argument is a file that lasts as long as the pod.
set -eu
if [ -e "$1" ]; then
  echo "This server has been retired. Lower meta.servers, or delete this pod to have it join again."
  exit 0
fi
exec kvtarn meta --retired-file "$1"
