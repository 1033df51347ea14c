package io.sluice.blob.s3;

import io.sluice.blob.BlobStore.Entry;
import io.sluice.blob.BlobStore.Page;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Which process of a store group holds a key. Keys that share their first two path components stay together, so that
 * listing or deleting the objects of one writer or shard is still one request.
 */
final class Partitions {
    private static final Comparator<String> KEY_ORDER =
            Comparator.comparing(key -> key.getBytes(StandardCharsets.UTF_8), Arrays::compareUnsigned);

    private Partitions() {}

    static int of(String key, int count) {
        if (count == 1) return 0;
        int end = familyEnd(key);
        CRC32C hash = new CRC32C();
        hash.update((end < 0 ? key : key.substring(0, end)).getBytes(StandardCharsets.UTF_8));
        return (int) (hash.getValue() % count);
    }

    static List<Integer> under(String prefix, int count) {
        return familyEnd(prefix) >= 0
                ? List.of(of(prefix, count))
                : IntStream.range(0, count).boxed().toList();
    }

    /** Joins pages whose continuation is their last key. Past the earliest of those, some partition is unread. */
    static Page merge(List<Page> pages) {
        String bound = pages.stream()
                .map(Page::continuation)
                .filter(Objects::nonNull)
                .min(KEY_ORDER)
                .orElse(null);
        List<Entry> entries = pages.stream()
                .flatMap(page -> page.entries().stream())
                .filter(entry -> bound == null || KEY_ORDER.compare(entry.key(), bound) <= 0)
                .sorted(Comparator.comparing(Entry::key, KEY_ORDER))
                .toList();
        return new Page(entries, bound);
    }

    private static int familyEnd(String key) {
        return key.indexOf('/', key.indexOf('/') + 1);
    }
}
