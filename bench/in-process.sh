# shellcheck shell=bash
# Shared by the scripts that run a class of lab's tests. They have sourced bin/common.sh.
#   SLUICE_HEAP       the heap; the default is one shard's part of a full node's
#   SLUICE_JAVA_OPTS  more JVM flags
#   SLUICE_CLASSPATH  run these classes, and build nothing

# Sets SLUICE_CLASSPATH, unless it is set.
build_lab_tests() {
  local built=${root:?}/lab/target/test-classpath
  if [[ -n ${SLUICE_CLASSPATH:-} ]]; then return; fi
  if [[ ! -f $built || -n $(find "$root"/*/src -newer "$built" -print -quit) ]]; then
    (cd "$root" && mvn -B -q -Dquick -DskipTests -pl lab -am package dependency:build-classpath \
      -Dmdep.outputFile=target/test-classpath >&2) || fail "the build failed"
    touch "$built"
  fi
  SLUICE_CLASSPATH=$root/lab/target/test-classes:$root/lab/target/classes:$(<"$built")
}

# Sets java to a command with the collector and the compiler's limits that bin/sluice gives a node.
find_java_of_a_node() {
  local extra compiler collector
  find_flags_of_a_node "${SLUICE_HEAP:-6g}"
  read -ra extra <<<"${SLUICE_JAVA_OPTS:-}"
  # shellcheck disable=SC2034 # It is the caller's.
  java=("$JAVA_HOME/bin/java" "-Xmx${SLUICE_HEAP:-6g}" "${collector[@]}" "${compiler[@]}"
    -XX:+UseCompactObjectHeaders --add-modules jdk.incubator.vector --enable-native-access=ALL-UNNAMED
    --sun-misc-unsafe-memory-access=allow -XX:-EstimateArgEscape -XX:+ExplicitGCInvokesConcurrent ${extra[@]+"${extra[@]}"})
}
