package io.sluice.teststore.protocol;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.sluice.blob.s3.S3Settings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A path-style S3 request, parsed.
 *
 * @param key empty for a request to the bucket
 * @param deletion the body of a DeleteObjects, which is read early since its keys decide which faults apply
 */
public record S3Request(
        S3Exchange exchange,
        String client,
        S3Operation operation,
        String bucket,
        String key,
        Map<String, List<String>> parameters,
        @Nullable Xml deletion) {
    private static final int MAX_KEY_BYTES = 1024;
    private static final int MAX_DELETED_KEYS = 1000;

    public static S3Request read(S3Exchange exchange) throws IOException {
        QueryStringDecoder uri = decode(exchange.uri());
        String[] path = uri.path().split("/", 3);
        if (path.length < 2 || path[1].isEmpty())
            throw S3Error.notImplemented("requests that name no bucket in their path");
        if (!S3Settings.BUCKET_NAME.matcher(path[1]).matches())
            throw new S3Error(400, "InvalidBucketName", "The bucket's name is not valid.");
        String key = path.length == 3 ? path[2] : "";
        if (key.getBytes(StandardCharsets.UTF_8).length > MAX_KEY_BYTES)
            throw new S3Error(400, "KeyTooLongError", "A key may be 1,024 bytes at most.");
        if (exchange.header("x-amz-copy-source") != null) throw S3Error.notImplemented("copying");
        S3Operation operation = S3Operation.of(
                exchange.method(), !key.isEmpty(), uri.parameters().keySet());
        Xml deletion = operation == S3Operation.DELETE_OBJECTS ? readDeletion(exchange) : null;
        return new S3Request(exchange, clientOf(exchange), operation, path[1], key, uri.parameters(), deletion);
    }

    /** Throws a 400 unless all of it decodes. */
    static QueryStringDecoder decode(String uri) {
        try {
            QueryStringDecoder decoder = new QueryStringDecoder(uri, StandardCharsets.UTF_8, true, 64, true);
            decoder.parameters();
            // Bytes that are not UTF-8 all decode to U+FFFD, so two different keys would name one object.
            if (!decoder.path().contains("\uFFFD") || uri.contains("%EF%BF%BD")) return decoder;
        } catch (IllegalArgumentException e) {
            throw new S3Error(400, "InvalidURI", "The URI has a bad escape.");
        }
        throw new S3Error(400, "InvalidURI", "The key is not UTF-8.");
    }

    public static long number(String what, String text, long min, long max) {
        try {
            long value = Long.parseLong(text);
            if (value >= min && value <= max) return value;
        } catch (NumberFormatException e) {
            throw S3Error.invalidArgument(what + " is not a number");
        }
        throw S3Error.invalidArgument(what + " must be from " + min + " to " + max);
    }

    /** The name of the object across all buckets. */
    public String path() {
        return pathOf(key);
    }

    public String pathOf(String objectKey) {
        return bucket + "/" + objectKey;
    }

    /** What the request is about: its key, the keys that it deletes or the prefix that it lists. Never empty. */
    public List<String> keys() {
        if (deletion != null)
            return deletion.all("Object").stream()
                    .map(object -> object.require("Key"))
                    .toList();
        return List.of(key.isEmpty() ? parameter("prefix", "") : key);
    }

    public String parameter(String name, String fallback) {
        List<String> values = parameters.get(name);
        return values == null ? fallback : values.getFirst();
    }

    public @Nullable String header(String name) {
        return exchange.header(name);
    }

    private static String clientOf(S3Exchange exchange) {
        String name = exchange.header(S3Settings.CLIENT_HEADER);
        if (name == null) return "anonymous";
        try {
            return QueryStringDecoder.decodeComponent(name);
        } catch (IllegalArgumentException e) {
            throw S3Error.invalidArgument(S3Settings.CLIENT_HEADER + " has a bad escape");
        }
    }

    private static Xml readDeletion(S3Exchange exchange) throws IOException {
        if (exchange.header("Content-MD5") == null && exchange.header("x-amz-sdk-checksum-algorithm") == null) {
            throw new S3Error(400, "InvalidRequest", "DeleteObjects needs Content-MD5 or an x-amz-checksum.");
        }
        Xml deletion = new Payload(exchange).readXml();
        List<Xml> objects = deletion.all("Object");
        if (objects.isEmpty() || objects.size() > MAX_DELETED_KEYS)
            throw Xml.malformed("DeleteObjects takes 1 to 1,000 keys");
        if (objects.stream().anyMatch(object -> object.find("ETag").isPresent()))
            throw S3Error.notImplemented("conditions in DeleteObjects");
        return deletion;
    }
}
