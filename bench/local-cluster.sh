# shellcheck shell=bash
# Shared by the scripts that act on a cluster of 'sluice up'. They set $cluster to its directory.

# member NAME FIELD: a field of that process in cluster.json.
member() {
  jq -r --arg name "$1" ".processes[] | select(.name == \$name).$2" "${cluster:?}/cluster.json"
}

set_faults() {
  curl -fsS -o /dev/null -X PUT "$(member store url)/_admin/faults" -d "$1"
}

# stop_member SIGNAL NAME: returns once the process has ended.
stop_member() {
  local pid
  pid=$(member "$2" pid)
  kill "-$1" "$pid"
  while [[ $(ps -o stat= -p "$pid") == [!Z]* ]]; do sleep 0.1; done
}
