# shellcheck shell=bash disable=SC2154
# The faults of the agenda that a machine can do to itself, each at its time. Sourced by bench/fleet.

# Waits until so many seconds into a step. It fails if that is long past, so a machine that comes back skips what it missed,
# or if this agenda has no such step.
at() {
  local second wait
  second=$(due "$1")
  [[ -n $second ]] || return 1
  wait=$((window + second + ${2:-0} - $(date +%s)))
  [[ $wait -ge -5 ]] || return 1
  [[ $wait -le 0 ]] || sleep "$wait"
}

note() {
  echo "$(($(date +%s) - window)) $*" >>"$logs/faults.log"
}

signal() {
  note "SIG$1"
  kill "-$1" "$(cat "$logs/$role.pid")"
}

start_again() {
  while kill -0 "$(cat "$logs/$role.pid")" 2>/dev/null; do sleep 0.1; done
  note start
  "$0" "${options[@]}" "$role" &
}

kill_for() {
  signal KILL
  sleep "$1"
  start_again
}

watched_copies() {
  call GET '/_cat/shards/check-busy?h=shard,prirep,node'
}

writer_of() {
  awk -v shard="$1" '$1 == shard && $2 == "p" { print $3; exit }'
}

# Waits for a step, and succeeds if this node then writes that shard of the recorder's. Earlier faults move the writers.
writes_at() {
  at "$2" $((${3:-0} - 3)) && [[ $(watched_copies | writer_of "$1") == "$self" ]] && at "$2" "${3:-0}"
}

play_node() {
  local self=${nodes[index]} candidate=false zone
  zone=$(zone)
  # From here on it asks only itself, and hardly at all unless it holds a watched copy: hundreds asking at once would be a load.
  local nodes=("$self")
  if [[ -z $peak ]]; then
    at kill $((-10 - RANDOM % 30)) || sleep 20
    if grep -qw "$self" <<<"$(watched_copies)"; then candidate=true; fi
  fi
  if $candidate && writes_at 0 kill; then kill_for 10; fi
  if $candidate && writes_at 1 pause; then
    signal STOP
    sleep 60
    signal CONT
  fi
  if at controller -2 && [[ $(call_node "$self" GET /_nodes/_cluster_manager) == *"\"$self\""* ]] && at controller; then
    kill_for 10
  fi
  if $candidate && writes_at 5 planned 10; then
    signal TERM
    start_again
  fi
  if [[ $zone == zone-3 ]] && at zone-lost; then kill_for 45; fi
}

# Moves the first shard's primary to one of its replicas.
move_primary() {
  local copies
  copies=$(watched_copies | awk '$1 == 0')
  call POST /_cluster/reroute --output /dev/null --write-out '%{http_code}' --data "{\"commands\": [{\"move\": {
    \"index\": \"check-busy\", \"shard\": 0, \"from_node\": \"$(awk '$2 == "p" { print $3 }' <<<"$copies")\",
    \"to_node\": \"$(awk '$2 == "r" { print $3; exit }' <<<"$copies")\"}}]}"
}

# Each second, or less often in a large cluster, the nodes with copies that refuse or lag: how many refuse, and the most checkpoints that one lacks.
watch_copies() {
  local second
  while second=$(($(date +%s) - window)) && [[ $second -lt $(due end) ]]; do
    call GET '/_cat/segment_replication?h=target_node,refusing,checkpoints_behind' --max-time 3 |
      awk -v second="$second" '
        $2 == "true" || $3 > 3 { refusing[$1] += $2 == "true"; if ($3 + 0 >= behind[$1]) behind[$1] = $3 + 0 }
        END { printf "%d", second; for (node in behind) printf " %s:%d:%d", node, refusing[node], behind[node]; print "" }' || true
    sleep $(((${#nodes[@]} + 99) / 100))
  done >>"$logs/copies.log"
}

play_director() {
  watch_copies &
  at kill && fault hold "$held"
  at no-elections && fault no-elections
  at no-elections 20 && fault none
  at planned && note "move $(move_primary)"
  at half-cap && fault half-cap
  at hostile -10 && fault none
  at hostile && fault hostile
  at end && fault none
}

play() {
  [[ $# -eq 3 && $1 =~ ^(node|director)$ ]] || usage
  role=$1 window=$2 held=$3
  # A fault that fails must not cancel the later ones.
  "play_$role" >>"$logs/faults.log" 2>&1 || true
}
