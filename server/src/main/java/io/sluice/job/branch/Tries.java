package io.sluice.job.branch;

import io.sluice.schema.OneField;
import java.util.List;
import java.util.stream.Stream;

/**
 * The checkpoint of a {@link BranchJob}. An entry is the uuid of a try, or that and a shard which the try has rewound across a clock that
 * was set back. A runner of an earlier release takes one of those for a try that made no index.
 */
record Tries(List<String> entries) {
    private static final String SHARD = "/";

    static Tries decode(byte[] checkpoint) {
        return new Tries(checkpoint.length == 0 ? List.of() : OneField.strings(checkpoint));
    }

    byte[] encode() {
        return OneField.of(entries);
    }

    List<String> uuids() {
        return entries.stream().filter(entry -> !entry.contains(SHARD)).toList();
    }

    Tries with(String uuid) {
        return and(Stream.of(uuid));
    }

    Tries withClockWentBack(String uuid, List<Integer> shards) {
        return and(shards.stream().map(shard -> uuid + SHARD + shard));
    }

    List<Integer> clockWentBack(String uuid) {
        String prefix = uuid + SHARD;
        return entries.stream()
                .filter(entry -> entry.startsWith(prefix))
                .map(entry -> Integer.valueOf(entry.substring(prefix.length())))
                .toList();
    }

    private Tries and(Stream<String> more) {
        return new Tries(Stream.concat(entries.stream(), more).toList());
    }
}
