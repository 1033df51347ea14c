package io.sluice.format;

import io.sluice.blob.BlobStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** Every object of a small bucket, as a release wrote it. {@link KeptBucketIT} says what is in it, and how to write one. */
public record KeptBucket(NavigableMap<String, byte[]> objects) {
    private static final Path FOLDER = Path.of("core/src/test/resources/kept-buckets");

    public static KeptBucket load() throws IOException {
        return load("0.1.0");
    }

    public static KeptBucket load(String name) throws IOException {
        NavigableMap<String, byte[]> objects = new TreeMap<>();
        try (ZipInputStream zip = new ZipInputStream(Files.newInputStream(FOLDER.resolve(name + ".zip")))) {
            for (ZipEntry entry; (entry = zip.getNextEntry()) != null; )
                objects.put(entry.getName(), zip.readAllBytes());
        }
        return new KeptBucket(objects);
    }

    static KeptBucket download(BlobStore store) {
        NavigableMap<String, byte[]> objects = new TreeMap<>();
        keys(store).forEach(key -> objects.put(key, store.get(key).join().bytes()));
        return new KeptBucket(objects);
    }

    void save(Path file) throws IOException {
        try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(file))) {
            for (Map.Entry<String, byte[]> object : objects.entrySet()) {
                zip.putNextEntry(new ZipEntry(object.getKey()));
                zip.write(object.getValue());
            }
        }
    }

    /** Replaces all that the store holds. */
    public void upload(BlobStore store) {
        List<String> old = keys(store);
        if (!old.isEmpty()) store.delete(old).join();
        objects.forEach((key, bytes) -> store.put(key, BlobStore.Body.of(bytes), BlobStore.Condition.NONE)
                .join());
    }

    public Stream<byte[]> matching(String keyPattern) {
        return objects.keySet().stream().filter(key -> key.matches(keyPattern)).map(objects::get);
    }

    public Head liveHead() {
        return matching(".*/head")
                .map(Head::decode)
                .filter(head -> !head.sealed() && head.entries().stream().anyMatch(entry -> !entry.released()))
                .findFirst()
                .orElseThrow();
    }

    public List<Manifest> manifests() {
        return manifestBytes().map(Manifest::decode).toList();
    }

    Stream<byte[]> manifestBytes() {
        return liveHead().entries().stream()
                .map(entry -> bytes(entry.checkpoint().manifest()));
    }

    private byte[] bytes(Extent extent) {
        return Arrays.copyOfRange(objects.get(extent.key()), (int) extent.offset(), (int) extent.end());
    }

    private static List<String> keys(BlobStore store) {
        return store.list("", null).join().entries().stream()
                .map(BlobStore.Entry::key)
                .toList();
    }
}
