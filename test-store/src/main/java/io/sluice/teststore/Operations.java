package io.sluice.teststore;

import io.sluice.teststore.disk.Change;
import io.sluice.teststore.disk.DataFiles;
import io.sluice.teststore.disk.ObjectStore;
import io.sluice.teststore.disk.ObjectWrite;
import io.sluice.teststore.disk.Precondition;
import io.sluice.teststore.disk.StoredObject;
import io.sluice.teststore.disk.Writes;
import io.sluice.teststore.fault.Fate;
import io.sluice.teststore.fault.Quirk;
import io.sluice.teststore.protocol.ByteRange;
import io.sluice.teststore.protocol.Payload;
import io.sluice.teststore.protocol.S3Error;
import io.sluice.teststore.protocol.S3Reply;
import io.sluice.teststore.protocol.S3Request;
import io.sluice.teststore.protocol.TransferPacer;
import io.sluice.teststore.protocol.Xml;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntPredicate;

/** What each S3 call does, in two steps: take in the whole request, and later, with or without its client, apply it. */
final class Operations {
    private static final int MAX_PARTS = 10_000;
    private static final DateTimeFormatter HTTP_DATE = DateTimeFormatter.ofPattern(
                    "EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
            .withZone(ZoneOffset.UTC);

    interface Effect {
        S3Reply apply() throws IOException;
    }

    private final ObjectStore store;

    Operations(ObjectStore store) {
        this.store = store;
    }

    Effect prepare(S3Request request, Fate fate) throws IOException {
        Writes writes = new Writes(request.client(), request.path());
        String uploadId = request.parameter("uploadId", "");
        return switch (request.operation()) {
            case GET_OBJECT, HEAD_OBJECT -> () -> get(request, fate);
            case LIST_OBJECTS -> () -> S3Reply.xml(200, Listings.objects(request, store, fate.listDelay()));
            case LIST_UPLOADS ->
                () -> S3Reply.xml(
                        200, Listings.uploads(request, store.contents().uploads()));
            case TOUCH_BUCKET -> () -> S3Reply.empty(200, Map.of());
            case PUT_OBJECT -> {
                Precondition condition = conditionOf(request, fate);
                DataFiles.Staged body = stage(request, fate);
                yield committing(writes.put(body.file(), storedHeaders(request), condition), receipt(body));
            }
            case UPLOAD_PART -> {
                int number = partNumber(request.parameter("partNumber", ""));
                DataFiles.Staged body = stage(request, fate);
                yield committing(writes.putPart(uploadId, number, body.file()), receipt(body));
            }
            case START_UPLOAD -> {
                String id = UUID.randomUUID().toString();
                Xml result = new Xml("InitiateMultipartUploadResult")
                        .add("Bucket", request.bucket())
                        .add("UploadId", id);
                yield committing(writes.startUpload(id, storedHeaders(request)), S3Reply.xml(200, result));
            }
            case COMPLETE_UPLOAD ->
                complete(request, writes.completeUpload(uploadId, partsOf(request), conditionOf(request, fate)));
            case ABORT_UPLOAD -> committing(writes.abortUpload(uploadId), S3Reply.empty(204, Map.of()));
            case DELETE_OBJECT -> committing(writes.delete(conditionOf(request, fate)), S3Reply.empty(204, Map.of()));
            case DELETE_OBJECTS -> () -> deleteAll(request, _ -> false);
        };
    }

    /** An injected error, in the most misleading form that S3 has for this call. */
    Effect prepareFailure(S3Request request, Fate fate) {
        S3Error chosen = fate.error();
        if (chosen != null) return () -> S3Reply.of(chosen);
        S3Error error = S3Error.internal("We encountered an internal error. Please try again.");
        return switch (request.operation()) {
            case COMPLETE_UPLOAD -> () -> S3Reply.xml(200, error.toXml());
            case DELETE_OBJECTS -> () -> deleteAll(request, index -> index % 2 == 0);
            default -> () -> S3Reply.of(error);
        };
    }

    private S3Reply get(S3Request request, Fate fate) throws IOException {
        while (true) {
            StoredObject object = store.contents().object(request.path());
            if (object == null) throw S3Error.noSuchKey();
            try {
                S3Reply reply = get(request, object, fate);
                if (isCurrent(request, object)) return reply;
                reply.close();
            } catch (NoSuchFileException e) {
                if (isCurrent(request, object)) throw e;
            }
        }
    }

    /** The files of an object that was replaced while they were being opened may be gone, or hold other bytes. */
    private boolean isCurrent(S3Request request, StoredObject object) {
        return object.equals(store.contents().object(request.path()));
    }

    private S3Reply get(S3Request request, StoredObject object, Fate fate) throws IOException {
        String ifMatch = request.header("If-Match");
        String ifNoneMatch = request.header("If-None-Match");
        if (ifMatch != null && !Precondition.matches(ifMatch, object.etag())) throw S3Error.preconditionFailed();
        if (ifNoneMatch != null && Precondition.matches(ifNoneMatch, object.etag()))
            return S3Reply.empty(304, Map.of("ETag", object.etag()));
        Map<String, String> headers = new HashMap<>(object.headers());
        headers.put("ETag", object.etag());
        if (fate.quirks().contains(Quirk.VERSIONS)) headers.put("x-amz-version-id", "1");
        headers.put("Last-Modified", HTTP_DATE.format(Instant.ofEpochMilli(object.modifiedMs())));
        Optional<ByteRange> asked = ByteRange.parse(request.header("Range"), object.length());
        asked.ifPresent(range -> headers.put("Content-Range", range.toContentRange(object.length())));
        ByteRange range = asked.orElse(new ByteRange(0, object.length()));
        return new S3Reply(
                asked.isPresent() ? 206 : 200,
                headers,
                range.length(),
                store.files().open(object, range));
    }

    private Effect committing(ObjectWrite write, S3Reply success) {
        return () -> {
            store.commit(write);
            return success;
        };
    }

    private Effect complete(S3Request request, ObjectWrite write) {
        return () -> {
            String etag = ((Change.Put) store.commit(write)).object().etag();
            return S3Reply.xml(
                    200,
                    new Xml("CompleteMultipartUploadResult")
                            .add("Bucket", request.bucket())
                            .add("ETag", etag));
        };
    }

    private S3Reply deleteAll(S3Request request, IntPredicate fails) {
        boolean quiet = Objects.requireNonNull(request.deletion())
                .find("Quiet")
                .orElse("")
                .equals("true");
        List<String> keys = request.keys();
        List<ObjectWrite> deletes = new ArrayList<>();
        Xml result = new Xml("DeleteResult");
        for (int i = 0; i < keys.size(); i++) {
            String key = keys.get(i);
            if (fails.test(i)) {
                result.add(S3Error.internal("Please try again.").toXml().add("Key", key));
            } else {
                deletes.add(new Writes(request.client(), request.pathOf(key)).delete(Precondition.NONE));
                if (!quiet) result.add(new Xml("Deleted").add("Key", key));
            }
        }
        store.commitAll(deletes);
        return S3Reply.xml(200, result);
    }

    private DataFiles.Staged stage(S3Request request, Fate fate) throws IOException {
        Payload payload = new Payload(request.exchange());
        if (fate.mishap() == Fate.Mishap.FLIPPED_BIT) payload.flipABit(fate.keptFraction());
        if (fate.quirks().contains(Quirk.IGNORED_CHECKSUMS)) payload.ignoreChecksums();
        return store.files().stage(payload, new TransferPacer(fate.bytesPerSecond()));
    }

    private Precondition conditionOf(S3Request request, Fate fate) {
        String ifNoneMatch = request.header("If-None-Match");
        if (ifNoneMatch != null && !ifNoneMatch.equals("*"))
            throw S3Error.notImplemented("If-None-Match other than * on a write");
        String ifMatch = request.header("If-Match");
        if (fate.quirks().contains(Quirk.IGNORED_CONDITIONS)) return Precondition.NONE;
        if (fate.quirks().contains(Quirk.BARE_ETAGS) && ifMatch != null && ifMatch.startsWith("\""))
            throw S3Error.preconditionFailed();
        Precondition condition =
                new Precondition(ifNoneMatch != null, ifMatch, store.contents().object(request.path()));
        return fate.quirks().contains(Quirk.RACY_CONDITIONS) ? condition.judgedOnArrival() : condition;
    }

    private static S3Reply receipt(DataFiles.Staged body) {
        return S3Reply.empty(200, Map.of("ETag", body.file().etag(), Payload.CRC32_HEADER, body.crc32()));
    }

    private static Map<String, String> storedHeaders(S3Request request) {
        Map<String, String> kept = new HashMap<>();
        for (Map.Entry<String, String> header : request.exchange().headers()) {
            String name = header.getKey().toLowerCase(Locale.ROOT);
            if (name.startsWith("x-amz-meta-") || name.equals("content-type")) kept.put(name, header.getValue());
        }
        return Map.copyOf(kept);
    }

    private static List<Writes.PartName> partsOf(S3Request request) throws IOException {
        List<Xml> parts = new Payload(request.exchange()).readXml().all("Part");
        if (parts.isEmpty()) throw Xml.malformed("an upload needs at least one part");
        return parts.stream()
                .map(part -> new Writes.PartName(partNumber(part.require("PartNumber")), part.require("ETag")))
                .toList();
    }

    private static int partNumber(String text) {
        return (int) S3Request.number("partNumber", text, 1, MAX_PARTS);
    }
}
