package io.sluice.teststore;

import io.sluice.teststore.disk.Change;
import io.sluice.teststore.disk.KeyListing;
import io.sluice.teststore.disk.ObjectStore;
import io.sluice.teststore.disk.StoreContents;
import io.sluice.teststore.disk.StoredObject;
import io.sluice.teststore.protocol.S3Error;
import io.sluice.teststore.protocol.S3Request;
import io.sluice.teststore.protocol.Xml;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;

/** One page of ListObjectsV2 or ListMultipartUploads. */
final class Listings {
    private static final int MAX_PAGE = 1000;
    /** After a prefix, it sorts past every key under that prefix. */
    private static final String PAST_ALL_KEYS =
            Character.toString(Character.MAX_CODE_POINT).repeat(256);

    private Listings() {}

    static Xml objects(S3Request request, ObjectStore store, Duration outOfDateBy) {
        if (!request.parameter("list-type", "").equals("2"))
            throw S3Error.notImplemented("listings without list-type=2");
        String prefix = request.pathOf(request.parameter("prefix", ""));
        String delimiter = request.parameter("delimiter", "");
        int limit = pageSize(request, "max-keys");
        KeyListing listing = store.list(prefix, outOfDateBy);
        Xml page = header("ListBucketResult", request, prefix)
                .add("Name", request.bucket())
                .add("MaxKeys", limit);
        List<Xml> folders = new ArrayList<>();
        String cursor = startOf(request);
        int count = 0;
        var next = listing.after(cursor);
        for (; next != null && count < limit; next = listing.after(cursor), count++) {
            cursor = next.getKey();
            int cut = delimiter.isEmpty() ? -1 : cursor.indexOf(delimiter, prefix.length());
            if (cut < 0) {
                StoredObject object = next.getValue();
                page.add(new Xml("Contents")
                        .add("Key", keyOf(request, cursor))
                        .add("LastModified", Instant.ofEpochMilli(object.modifiedMs()))
                        .add("ETag", object.etag())
                        .add("Size", object.length()));
            } else {
                String folder = cursor.substring(0, cut + delimiter.length());
                folders.add(new Xml("CommonPrefixes").add("Prefix", keyOf(request, folder)));
                cursor = folder + PAST_ALL_KEYS;
            }
        }
        folders.forEach(page::add);
        boolean truncated = next != null && count > 0;
        String token = Base64.getUrlEncoder().encodeToString(cursor.getBytes(StandardCharsets.UTF_8));
        return page.add("KeyCount", count)
                .add("IsTruncated", truncated)
                .add("NextContinuationToken", truncated ? token : null);
    }

    static Xml uploads(S3Request request, List<Change.StartUpload> all) {
        String prefix = request.pathOf(request.parameter("prefix", ""));
        String afterPath = request.pathOf(request.parameter("key-marker", ""));
        String afterId = request.parameter("upload-id-marker", "");
        int limit = pageSize(request, "max-uploads");
        List<Change.StartUpload> rest = all.stream()
                .filter(upload -> upload.path().startsWith(prefix))
                .filter(upload -> upload.path().equals(afterPath)
                        ? !afterId.isEmpty() && upload.id().compareTo(afterId) > 0
                        : StoreContents.PATH_ORDER.compare(upload.path(), afterPath) > 0)
                .sorted(Comparator.comparing(Change.StartUpload::path, StoreContents.PATH_ORDER)
                        .thenComparing(Change.StartUpload::id))
                .toList();
        boolean truncated = limit > 0 && rest.size() > limit;
        Xml page = header("ListMultipartUploadsResult", request, prefix)
                .add("Bucket", request.bucket())
                .add("IsTruncated", truncated);
        if (truncated)
            page.add("NextKeyMarker", keyOf(request, rest.get(limit - 1).path()))
                    .add("NextUploadIdMarker", rest.get(limit - 1).id());
        rest.stream()
                .limit(limit)
                .forEach(upload -> page.add(new Xml("Upload")
                        .add("Key", keyOf(request, upload.path()))
                        .add("UploadId", upload.id())
                        .add("Initiated", Instant.ofEpochMilli(upload.startedMs()))));
        return page;
    }

    private static Xml header(String name, S3Request request, String prefix) {
        return new Xml(name)
                .add("Prefix", keyOf(request, prefix))
                .add("EncodingType", isUrlEncoded(request) ? "url" : null);
    }

    private static String startOf(S3Request request) {
        String token = request.parameter("continuation-token", "");
        if (token.isEmpty()) return request.pathOf(request.parameter("start-after", ""));
        try {
            return new String(Base64.getUrlDecoder().decode(token), StandardCharsets.UTF_8);
        } catch (IllegalArgumentException e) {
            throw S3Error.invalidArgument("the continuation token is not one that this store gave out");
        }
    }

    private static int pageSize(S3Request request, String parameter) {
        return (int) Math.min(
                MAX_PAGE, S3Request.number(parameter, request.parameter(parameter, "1000"), 0, Integer.MAX_VALUE));
    }

    private static String keyOf(S3Request request, String path) {
        String key = path.substring(request.bucket().length() + 1);
        return isUrlEncoded(request) ? URLEncoder.encode(key, StandardCharsets.UTF_8) : key;
    }

    private static boolean isUrlEncoded(S3Request request) {
        return request.parameter("encoding-type", "").equals("url");
    }
}
