# shellcheck shell=bash
# Shared by the project's scripts.

fail() {
  echo "sluice: $*" >&2
  exit 1
}

is_jdk_25() {
  [[ -x $1/bin/java ]] && grep -qsE '^JAVA_VERSION="25[".]' "$1/release"
}

# Exports JAVA_HOME for a JDK 25, and returns non-zero if there is none. The default java is often older.
find_jdk() {
  local candidate on_path
  on_path=$(readlink -f "$(command -v java)" 2>/dev/null) || on_path=
  for candidate in "${JAVA_HOME:-}" "${on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home "${root:?}/.tools/jdk/lib/jvm"; do
    if is_jdk_25 "$candidate"; then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  return 1
}

require_jdk() {
  find_jdk || fail "JDK 25 was not found in JAVA_HOME, on the PATH or in the usual folders.
Install one (https://adoptium.net, 'sdk install java 25-tem' or 'apt install openjdk-25-jdk'),
and set JAVA_HOME if it lands somewhere unusual."
}

# Sets jars to the built jar of each module of a checkout.
find_module_jars() {
  local pom module
  jars=()
  for pom in "${root:?}"/*/pom.xml; do
    module=${pom%/pom.xml}
    jars+=("$module/target/sluice-${module##*/}.jar")
  done
}

# Sets compiler and collector to a node's JVM flags. The argument is its heap, or empty for the JVM's default.
find_flags_of_a_node() {
  local heap_bytes threads young_bytes marking_percent
  # Inlining less halves the compiler's work. The depth stays, since a read outside the heap is nine calls deep.
  # Code that is seldom run, such as a replica's for writes, stays compiled.
  compiler=(-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000 -XX:NmethodSweepActivity=0)
  # Most of a search's code runs once in it, and would stay in its slow, profiling form for minutes.
  compiler+=(-XX:Tier4InvocationThreshold=1000 -XX:Tier4MinInvocationThreshold=200 -XX:Tier4CompileThreshold=3000)
  # The JVM counts a container's limit on processors, which nproc does not.
  read -r heap_bytes threads < <("$JAVA_HOME/bin/java" ${1:+"-Xmx$1"} ${SLUICE_PROCESSORS:+"-XX:ActiveProcessorCount=$SLUICE_PROCESSORS"} \
    -XX:+UseG1GC -XX:+PrintFlagsFinal -version 2>/dev/null |
    awk '{ flag[$2] = $4 } END { print flag["MaxHeapSize"], flag["ParallelGCThreads"] }') || true
  # ZGC and Shenandoah cost a search a fifth to a third more (journal/off-heap.md).
  # A pause takes about as long however small the young generation is, so G1 gets the whole heap and a goal that it meets.
  collector=(-XX:+UseG1GC -XX:InitialRAMPercentage=100 -XX:MaxHeapFreeRatio=100 -XX:MaxGCPauseMillis=50)
  # Most of what outlives a pause is in a cache. Copying it only once makes a pause a quarter shorter.
  collector+=(-XX:MaxTenuringThreshold=0)
  # Beside a large young generation, G1's own guess has it marking all the time.
  collector+=(-XX:-G1UseAdaptiveIHOP -XX:InitiatingHeapOccupancyPercent=35)
  if [[ $OSTYPE != linux* || -z $heap_bytes ]]; then return; fi
  # That much lasts a busy core some seconds. More would only take memory from the index's files.
  young_bytes=$((threads << 28))
  young_bytes=$((young_bytes < heap_bytes / 2 ? young_bytes : heap_bytes / 2))
  if ((threads >= 8 && heap_bytes >= 4 << 30)); then
    # So many threads keep a pause under a routed search's p99, if it has only a small part of the old generation to compact.
    # A smaller young generation leaves the old one room for garbage, without which it is marked all the time (journal/the-peak.md).
    collector+=(-XX:MaxGCPauseMillis=25 -XX:G1MixedGCCountTarget=16)
    young_bytes=$((young_bytes < heap_bytes / 4 ? young_bytes : heap_bytes / 4))
  fi
  collector+=("-XX:MaxNewSize=$young_bytes" -XX:+UseTransparentHugePages)
  # Caches alone can pass 35%. Marking waits for what a smaller young generation leaves free (journal/one-trip-facets.md).
  marking_percent=$((85 - 100 * young_bytes / heap_bytes))
  collector+=("-XX:InitiatingHeapOccupancyPercent=$((marking_percent < 60 ? marking_percent : 60))")
}
