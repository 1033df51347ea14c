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
  local heap_bytes young_bytes marking_percent
  # Inlining less halves the compiler's work. Code that is seldom run, such as a replica's for writes, stays compiled.
  compiler=(-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000 -XX:MaxInlineLevel=9 -XX:NmethodSweepActivity=0)
  # Most of a search's code runs once in it, and would stay in its slow, profiling form for minutes.
  compiler+=(-XX:Tier4InvocationThreshold=1000 -XX:Tier4MinInvocationThreshold=200 -XX:Tier4CompileThreshold=3000)
  # G1 takes a sixth less processor time, but its pauses grow with the caches that a large heap holds. ZGC needs a core to spare.
  heap_bytes=$("$JAVA_HOME/bin/java" ${1:+"-Xmx$1"} -XX:+PrintFlagsFinal -version 2>/dev/null | awk '$2 == "MaxHeapSize" { print $4 }') || true
  if ((${heap_bytes:-0} > 8 << 30)) && [[ $OSTYPE != linux* || $(nproc) -ge 4 ]]; then
    collector=(-XX:+UseZGC)
    # Its heap is shared memory. Where the host gives that no huge pages, asking would only print a warning.
    if grep -qsF '[advise]' /sys/kernel/mm/transparent_hugepage/shmem_enabled; then collector+=(-XX:+UseTransparentHugePages); fi
    return
  fi
  # A pause takes about as long however small the young generation is, so G1 gets the whole heap and a goal that it meets.
  collector=(-XX:+UseG1GC -XX:InitialRAMPercentage=100 -XX:MaxHeapFreeRatio=100 -XX:MaxGCPauseMillis=50)
  # What outlives two pauses is in a cache, and would be copied fifteen times.
  collector+=(-XX:MaxTenuringThreshold=1)
  # Beside a large young generation, G1's own guess has it marking all the time.
  collector+=(-XX:-G1UseAdaptiveIHOP -XX:InitiatingHeapOccupancyPercent=35)
  if [[ $OSTYPE != linux* || -z $heap_bytes ]]; then return; fi
  # That much lasts a busy core some seconds. More would only take memory from the index's files.
  young_bytes=$(($(nproc) << 28))
  young_bytes=$((young_bytes < heap_bytes / 2 ? young_bytes : heap_bytes / 2))
  collector+=("-XX:MaxNewSize=$young_bytes" -XX:+UseTransparentHugePages)
  # Caches alone can pass 35%. Marking waits for what a smaller young generation leaves free (journal/one-trip-facets.md).
  marking_percent=$((85 - 100 * young_bytes / heap_bytes))
  collector+=("-XX:InitiatingHeapOccupancyPercent=$((marking_percent < 60 ? marking_percent : 60))")
}
