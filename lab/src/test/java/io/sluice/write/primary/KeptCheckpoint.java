package io.sluice.write.primary;

import io.sluice.format.Extent;
import io.sluice.format.Head;
import io.sluice.format.Manifest;
import io.sluice.format.Pointer;
import io.sluice.index.LuceneStorage;
import io.sluice.shard.IndexFile;
import io.sluice.shard.Primary;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The last checkpoint of a cluster that bench/large-shard has loaded and stopped. Nothing in its folder is changed. */
record KeptCheckpoint(Manifest manifest, Path folder) {
    private static final int NEVER_CHANGED_BYTES = 4 << 20;

    /** The store is not running, so its objects are told apart by their envelopes. */
    static KeptCheckpoint in(Path cluster) throws IOException {
        List<Path> bodies = list(cluster.resolve("data/store/data"));
        List<Pointer> published = new ArrayList<>();
        for (Path body : bodies) {
            if (isOfKind(body, "SLH"))
                Head.decode(Files.readAllBytes(body)).entries().forEach(entry -> published.add(entry.checkpoint()));
        }
        Pointer last = published.stream().max(Comparator.comparing(Pointer::id)).orElseThrow();
        Extent place = last.manifest();
        for (Path body : bodies) {
            if (Files.size(body) != place.end() || !isOfKind(body, "SLB")) continue;
            Manifest manifest = Manifest.decode(read(body, place.offset(), last.manifestLength()));
            if (manifest.id().equals(last.id()))
                return new KeptCheckpoint(
                        manifest, list(cluster.resolve("data/node-1/shards")).getFirst());
        }
        throw new IOException(cluster + " lacks the manifest of " + last.id());
    }

    private static List<Path> list(Path folder) throws IOException {
        try (Stream<Path> children = Files.list(folder)) {
            return children.toList();
        }
    }

    private static boolean isOfKind(Path body, String magic) throws IOException {
        return new String(read(body, 0, magic.length()), StandardCharsets.ISO_8859_1).equals(magic);
    }

    private static byte[] read(Path file, long offset, int length) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            in.skipNBytes(offset);
            return in.readNBytes(length);
        }
    }

    void cloneInto(Path copy) throws IOException {
        Files.createDirectories(copy);
        for (IndexFile file : manifest.commitPoint().files()) {
            if (file.length() < NEVER_CHANGED_BYTES) Files.copy(folder.resolve(file.name()), copy.resolve(file.name()));
            else Files.createLink(copy.resolve(file.name()), folder.resolve(file.name()));
        }
    }

    void check(LuceneStorage clone) throws IOException {
        for (IndexFile file : manifest.commitPoint().files()) {
            if (!clone.has(file)) throw new IOException(file + " is not whole in " + folder);
        }
    }

    /** By reflection, since the rig of an older checkout must serve as it is. */
    void promoteIn(ShardRig rig) throws IOException, ReflectiveOperationException {
        check(rig.storage);
        Field published = ShardRig.class.getDeclaredField("published");
        published.setAccessible(true);
        published.set(rig, new Primary.Capture(manifest.commitPoint(), () -> {}));
        while (rig.catalog.index().mappingVersion() < manifest.mappingVersion())
            rig.catalog.replaceMappings(rig.catalog.index().mappings().toString());
        rig.term = manifest.id().term();
        rig.failOver();
    }
}
