package io.sluice.teststore.disk;

import io.sluice.teststore.protocol.S3Error;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the change log adds up to. One thread applies changes; any may read. */
public final class StoreContents {
    /** S3 sorts by UTF-8 bytes, which differs from String's order only in putting surrogate pairs last. */
    public static final Comparator<String> PATH_ORDER = (a, b) -> {
        for (int i = 0, shared = Math.min(a.length(), b.length()); i < shared; i++) {
            if (a.charAt(i) != b.charAt(i)) return Integer.compare(a.codePointAt(i), b.codePointAt(i));
        }
        return Integer.compare(a.length(), b.length());
    };

    record OpenUpload(Change.StartUpload start, Map<Integer, DataFile> parts) {}

    private final ConcurrentNavigableMap<String, StoredObject> objects = new ConcurrentSkipListMap<>(PATH_ORDER);
    private final Map<String, OpenUpload> uploads = new ConcurrentHashMap<>();
    private final AtomicLong storedBytes = new AtomicLong();
    private Change.@Nullable Identity identity;
    private Change.@Nullable JournalEnd journalEnd;

    public @Nullable StoredObject object(String path) {
        return objects.get(path);
    }

    public int objectCount() {
        return objects.size();
    }

    public long storedBytes() {
        return storedBytes.get();
    }

    public List<Change.StartUpload> uploads() {
        return uploads.values().stream().map(OpenUpload::start).toList();
    }

    NavigableMap<String, StoredObject> objects() {
        return objects;
    }

    OpenUpload upload(String id, String path) {
        OpenUpload upload = uploads.get(id);
        if (upload == null || !upload.start.path().equals(path))
            throw new S3Error(404, "NoSuchUpload", "The specified upload does not exist.");
        return upload;
    }

    Change.@Nullable Identity identity() {
        return identity;
    }

    Change.@Nullable JournalEnd journalEnd() {
        return journalEnd;
    }

    /** Returns the files that nothing uses any more. */
    List<DataFile> apply(Change change) {
        List<DataFile> unused = new ArrayList<>();
        switch (change) {
            case Change.Put put -> {
                String uploadId = put.completedUploadId();
                if (uploadId != null) dropUpload(uploadId, unused);
                unused.removeAll(new HashSet<>(put.object().files()));
                storedBytes.addAndGet(put.object().length());
                dropObject(objects.put(put.path(), put.object()), unused);
            }
            case Change.Delete delete -> dropObject(objects.remove(delete.path()), unused);
            case Change.StartUpload start -> uploads.put(start.id(), new OpenUpload(start, new HashMap<>()));
            case Change.PutPart part -> {
                DataFile replaced = Objects.requireNonNull(uploads.get(part.uploadId()))
                        .parts
                        .put(part.number(), part.file());
                if (replaced != null) unused.add(replaced);
            }
            case Change.AbortUpload abort -> dropUpload(abort.id(), unused);
            case Change.Identity first -> identity = first;
            case Change.JournalEnd end -> journalEnd = end;
        }
        return unused;
    }

    /** The shortest log that gives these contents. */
    List<Change> asChanges() {
        List<Change> changes = new ArrayList<>();
        if (identity != null) changes.add(identity);
        if (journalEnd != null) changes.add(journalEnd);
        objects.forEach((path, object) -> changes.add(new Change.Put(path, object, null)));
        uploads.forEach((id, upload) -> {
            changes.add(upload.start);
            upload.parts.forEach((number, file) -> changes.add(new Change.PutPart(id, number, file)));
        });
        return changes;
    }

    Set<String> fileNames() {
        return Stream.concat(
                        objects.values().stream().flatMap(object -> object.files().stream()),
                        uploads.values().stream().flatMap(upload -> upload.parts.values().stream()))
                .map(DataFile::name)
                .collect(Collectors.toSet());
    }

    private void dropObject(@Nullable StoredObject object, List<DataFile> unused) {
        if (object == null) return;
        storedBytes.addAndGet(-object.length());
        unused.addAll(object.files());
    }

    private void dropUpload(String id, List<DataFile> unused) {
        unused.addAll(Objects.requireNonNull(uploads.remove(id)).parts.values());
    }
}
