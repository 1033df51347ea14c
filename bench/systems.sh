# shellcheck shell=bash
# Shared by the scripts that compare systems, each on its own local nodes. They have sourced bin/common.sh and set usage.

# shellcheck disable=SC2034 # It is the caller's.
systems_usage="A system is any build's bin/sluice, or the folder of an unpacked OpenSearch. The default is this checkout.
  --dir D                 keep the indices and reports.jsonl here, and load only what it lacks (default: a folder that is deleted)
  --rounds N              turns for each system, each with new requests (3)
  --port P                the first of twenty for each system that runs at once (9200)
  --node-cores C          as for taskset
  --java-opts NAME=FLAGS  more JVM flags for that system's nodes"
dir='' rounds=3 port=9200 node_cores='' heap=4g nodes=1 store_latency=standard index_of='' collector_as_for='' traffic=''
systems=() java_options=() up_options=() options=() running=() opensearch_pids=() sides=()

# The first argument lists the caller's own options. Each sets the variable of its name.
read_arguments() {
  local known=" dir rounds port node-cores $1 " option system
  shift
  while (($#)); do
    case $1 in
    --) shift && break ;;
    --*)
      option=${1#--}
      [[ $known == *" $option "* || $option == java-opts ]] || fail "${usage:?}"
      (($# > 1)) || fail "$1 needs a value"
      if [[ $option == java-opts ]]; then java_options+=("$2"); else printf -v "${option//-/_}" %s "$2"; fi
      shift
      ;;
    [a-z0-9]*=*) systems+=("$1") ;;
    *) fail "$usage" ;;
    esac
    shift
  done
  options=("$@")
  ((${#systems[@]})) || systems=("sluice=${root:?}/bin/sluice")
  [[ $rounds =~ ^[0-9]+$ && $port =~ ^[0-9]+$ ]] || fail "--rounds and --port take numbers"
  for system in "${systems[@]}"; do
    [[ ${system%%=*} =~ ^[a-z0-9._-]+$ ]] || fail "a system's name takes lowercase letters, digits and . _ -"
    [[ -x ${system#*=}/bin/opensearch || (-f ${system#*=} && -x ${system#*=}) ]] ||
      fail "${system#*=} is neither a bin/sluice nor OpenSearch's folder"
  done
  for option in ${java_options[@]+"${java_options[@]}"} $index_of; do
    [[ " ${systems[*]}" == *" ${option%%=*}="* ]] || fail "no system is named ${option%%=*}"
  done
  command -v jq >/dev/null || fail "jq is needed"
  require_jdk
  scratch=$(mktemp -d)
  chmod a+x "$scratch"
  mkdir -p "${dir:=$scratch}"
  dir=$(cd "$dir" && pwd)
  touch "$scratch/now.jsonl"
  trap 'stop_systems; rm -rf "$scratch"' EXIT
}

on_node_cores() {
  exec env -u SLUICE_CLASSPATH ${node_cores:+taskset -c "$node_cores"} "$@"
}

# It has a local translog and no remote store, which is its cheapest way to run.
start_opensearch() {
  local program=$1 home=$2 port=$3 flags=$4 as_user=() pid
  if (: <"/dev/tcp/127.0.0.1/$port") 2>/dev/null; then fail "port $port is in use; choose another --port"; fi
  # The build of conda-forge lacks this folder, which OpenSearch needs and cannot make as another user.
  mkdir -p "$program/plugins" "$home"/{data,logs,tmp}
  if [[ ! -d $home/config ]]; then
    cp -R "$program/config" "$home/config"
    # These would write into the folder of the program.
    grep -vE 'logs/|HeapDump' "$program/config/jvm.options" >"$home/config/jvm.options"
  fi
  printf '%s\n' 'discovery.type: single-node' 'network.host: 127.0.0.1' "http.port: $port" "transport.port: $((port + 1))" \
    'cluster.routing.allocation.disk.threshold_enabled: false' 'search.concurrent_segment_search.mode: none' >"$home/config/opensearch.yml"
  # With its one thread for each merge, a large graph is built long after the load has ended.
  if [[ $traffic == vectors ]]; then echo 'knn.algo_param.index_thread_qty: 8' >>"$home/config/opensearch.yml"; fi
  # OpenSearch does not run as root.
  if ((EUID == 0)); then
    chown -R nobody "$home"
    as_user=(setpriv --reuid=nobody "--regid=$(id -g nobody)" --clear-groups)
  fi
  OPENSEARCH_JAVA_HOME=$JAVA_HOME OPENSEARCH_PATH_CONF=$home/config OPENSEARCH_TMPDIR=$home/tmp OPENSEARCH_JAVA_OPTS="-Xms$heap -Xmx$heap $flags" \
    on_node_cores ${as_user[@]+"${as_user[@]}"} "$program/bin/opensearch" "-Epath.data=$home/data" "-Epath.logs=$home/logs" >>"$home/out.log" 2>&1 &
  pid=$!
  opensearch_pids+=("$pid")
  until curl -sf -m 5 -o /dev/null "http://127.0.0.1:$port/_cluster/health?wait_for_status=yellow&timeout=1s"; do
    kill -0 "$pid" 2>/dev/null || fail "OpenSearch ended while starting:"$'\n'"$(tail -n 15 "$home/out.log")"
    sleep 0.5
  done
  jq -n --argjson pid "$pid" --arg url "http://127.0.0.1:$port" --arg home "$home" '{processes: [{name: "node-1", role: "node",
    $pid, $url, dataDir: "\($home)/data", log: "\($home)/out.log", arguments: [], environment: {}}]}' >"$home/cluster.json"
}

# Prints the flags of ZGC if that build would run a node of 32 cores and this heap on it. A part of such a node must use it too.
collector_of_a_full_node() (
  # shellcheck source=bin/common.sh
  source "$(dirname "$(readlink -f "$1")")/common.sh"
  # shellcheck disable=SC2317,SC2329 # That build's function calls it.
  nproc() { echo 32; }
  find_flags_of_a_node "$2"
  if [[ ${collector[*]} == *UseZGC* ]]; then echo "${collector[*]}"; fi
)

# Takes NAME=SYSTEM and the folder of its data, and adds it to sides.
start_system() {
  local name=${1%%=*} program=${1#*=} home=$2 first_port=$((port + 20 * ${#sides[@]})) flags='' option
  if [[ -n $collector_as_for && -f $program ]]; then flags=$(collector_of_a_full_node "$program" "$collector_as_for"); fi
  for option in ${java_options[@]+"${java_options[@]}"}; do
    if [[ ${option%%=*} == "$name" ]]; then flags+=" ${option#*=}"; fi
  done
  sides+=("--side=$name=$home")
  if [[ -d $program ]]; then
    start_opensearch "$program" "$home" "$first_port" "$flags"
    return
  fi
  running+=("$program" "$home")
  (on_node_cores "$program" up --dir "$home" --nodes "$nodes" --port "$first_port" --heap "$heap" --processors "$(on_node_cores nproc)" \
    --store-latency "$store_latency" "--java-opts=$flags" --node-arg=--cleanup-grace=15s ${up_options[@]+"${up_options[@]}"} >/dev/null)
}

stop_systems() {
  local pid i
  for pid in ${opensearch_pids[@]+"${opensearch_pids[@]}"}; do
    kill "$pid" 2>/dev/null || true
    wait "$pid" || true
  done
  for ((i = 0; i < ${#running[@]}; i += 2)); do
    if [[ -f ${running[i + 1]}/cluster.json ]]; then (on_node_cores "${running[i]}" down --dir "${running[i + 1]}" >/dev/null); fi
  done
  running=() opensearch_pids=() sides=()
}

# What the nodes of that folder hold in memory apart from files. Only Linux says.
anonymous_megabytes() {
  local pid
  for pid in $(jq '.processes[] | select(.role == "node") | .pid' "$1/cluster.json"); do cat "/proc/$pid/status" 2>/dev/null || true; done |
    awk '/^Rss(Anon|Shmem):/ { kb += $2 } END { print int(kb / 1024) }'
}

# Starts one system and sends it the traffic. It shows all but the generator's last line, and keeps that.
take_turn() {
  local name=${1%%=*} round=$2 home status=0
  home=$dir/${index_of:-$name}
  start_system "$1" "$home"
  shift 2
  "$root/bin/sluice" bench "$traffic" --cluster "$home" ${options[@]+"${options[@]}"} "$@" >"$scratch/out" || status=$?
  sed '${/^{/d;}' "$scratch/out"
  ((status == 0)) || fail "the run on $name failed"
  tail -n 1 "$scratch/out" | jq -c --arg system "$name" --argjson round "$round" --argjson anonymous_mb "$(anonymous_megabytes "$home")" \
    '{$system, $round, $anonymous_mb} + .' | tee -a "$dir/reports.jsonl" >>"$scratch/now.jsonl"
  stop_systems
}

# Each turn has a new process. This run's reports end up in $scratch/now.jsonl.
load_and_take_turns() {
  local system name round settings
  for system in "${systems[@]}"; do
    name=${system%%=*} settings=()
    if [[ -f $dir/$name.loaded || $name != "${index_of:-$name}" ]]; then continue; fi
    echo "== Loading $name"
    if [[ $name == *-sorted ]]; then settings=(--index-setting "index.sort.field=${sort_by:-category}"); fi
    take_turn "$system" 0 --load-only ${settings[@]+"${settings[@]}"}
    touch "$dir/$name.loaded"
  done
  for ((round = 1; round <= rounds; round++)); do
    for system in "${systems[@]}"; do
      echo "== ${system%%=*}, round $round"
      take_turn "$system" "$round" --reuse --traffic-seed "$round"
    done
  done
}

# Runs a generator that takes turns among all the running systems itself, and keeps its last line.
run_side_by_side() {
  local status=0
  "$root/bin/sluice" bench "$@" "${sides[@]}" --rounds "$rounds" ${options[@]+"${options[@]}"} | tee "$scratch/out" || status=$?
  tail -n 1 "$scratch/out" | grep '^{' >>"$dir/reports.jsonl" || true
  return "$status"
}

# Adds these pairs of an option and its value to the generator's, unless the user gave that option.
default_options() {
  while (($#)); do
    [[ " ${options[*]-} " == *" $1"[\ =]* ]] || options+=("$1" "$2")
    shift 2
  done
}
