package io.sluice.sim;

import io.sluice.blob.BlobException;
import io.sluice.blob.BlobException.Kind;
import io.sluice.blob.BlobStore;
import io.sluice.blob.BlobStore.Blob;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.blob.BlobStore.Upload;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogObject;
import io.sluice.format.Keys;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The objects of the simulated store. Each method is one atomic step. */
public final class SimBucket {
    private static final int KEYS_PER_PAGE = 1_000;

    /** Sees each change as it happens. */
    interface Observer {
        void onPut(String key, byte[] bytes);

        void onDelete(String key);
    }

    private final SortedMap<String, Blob> objects = new TreeMap<>();
    private final Map<Upload, SortedMap<Integer, byte[]>> uploads = new LinkedHashMap<>();
    private @Nullable Observer observer;
    private long ids;

    /** Of the true time, in the dates of its replies. */
    long clockAheadMillis;

    void observe(@Nullable Observer next) {
        observer = next;
    }

    /** For a simulation of replication alone, whose cleanup still asks the catalog for snapshots. */
    public void addEmptyCatalog() {
        Catalog empty = new Catalog("cluster", 0, new TreeMap<>(), List.of());
        put(Keys.CATALOG, CatalogObject.first(empty).encode(), Condition.ABSENT);
    }

    public SortedMap<String, Blob> objects() {
        return objects;
    }

    Blob get(String key) {
        Blob blob = objects.get(key);
        if (blob == null) throw failure(Kind.NOT_FOUND, key);
        return blob;
    }

    String put(String key, byte[] bytes, Condition condition) {
        boolean holds = switch (condition) {
            case Condition.None _ -> true;
            case Condition.Absent _ -> !objects.containsKey(key);
            case Condition.Matches matches -> get(key).etag().equals(matches.etag());
        };
        if (!holds) throw failure(Kind.CONDITION_FAILED, key);
        // As on S3, equal content has an equal tag.
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, Math.max(0, bytes.length - Integer.BYTES));
        String etag = crc.getValue() + "-" + Arrays.hashCode(bytes);
        objects.put(key, new Blob(bytes, etag));
        if (observer != null) observer.onPut(key, bytes);
        return etag;
    }

    void delete(List<String> keys) {
        for (String key : keys) {
            if (objects.remove(key) != null && observer != null) observer.onDelete(key);
        }
    }

    /** One page, from the first key that is not before {@code from}. */
    BlobStore.Page list(String prefix, String from) {
        List<BlobStore.Entry> entries = new ArrayList<>();
        for (Map.Entry<String, Blob> object :
                objects.subMap(from, prefix + Character.MAX_VALUE).entrySet()) {
            if (entries.size() == KEYS_PER_PAGE) return new BlobStore.Page(entries, object.getKey());
            entries.add(new BlobStore.Entry(object.getKey(), object.getValue().bytes().length));
        }
        return new BlobStore.Page(entries, null);
    }

    String startUpload(String key) {
        Upload upload = new Upload(key, "upload-" + ids++);
        uploads.put(upload, new TreeMap<>());
        return upload.id();
    }

    String putPart(Upload upload, int number, byte[] bytes) {
        parts(upload).put(number, bytes);
        return "part-" + number;
    }

    void complete(Upload upload) {
        ByteArrayOutputStream whole = new ByteArrayOutputStream();
        parts(upload).values().forEach(whole::writeBytes);
        uploads.remove(upload);
        put(upload.key(), whole.toByteArray(), Condition.NONE);
    }

    void abort(Upload upload) {
        if (uploads.remove(upload) == null) throw failure(Kind.NOT_FOUND, upload.id());
    }

    List<Upload> uploads() {
        return List.copyOf(uploads.keySet());
    }

    private SortedMap<Integer, byte[]> parts(Upload upload) {
        SortedMap<Integer, byte[]> parts = uploads.get(upload);
        if (parts == null) throw failure(Kind.NOT_FOUND, upload.id());
        return parts;
    }

    static BlobException failure(Kind kind, String what) {
        return new BlobException(kind, kind + " " + what, null);
    }
}
