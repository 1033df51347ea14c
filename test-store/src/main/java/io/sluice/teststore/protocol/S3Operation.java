package io.sluice.teststore.protocol;

import java.util.Set;

/** The S3 calls that the store serves. */
public enum S3Operation {
    GET_OBJECT("GET"),
    HEAD_OBJECT("HEAD"),
    PUT_OBJECT("PUT"),
    DELETE_OBJECT("DELETE"),
    DELETE_OBJECTS("DELETE", "delete"),
    LIST_OBJECTS(
            "LIST",
            "list-type",
            "prefix",
            "delimiter",
            "max-keys",
            "start-after",
            "continuation-token",
            "encoding-type",
            "fetch-owner"),
    START_UPLOAD("POST", "uploads"),
    UPLOAD_PART("PUT", "uploadId", "partNumber"),
    COMPLETE_UPLOAD("POST", "uploadId"),
    ABORT_UPLOAD("DELETE", "uploadId"),
    LIST_UPLOADS("LIST", "uploads", "prefix", "max-uploads", "key-marker", "upload-id-marker", "encoding-type"),
    /** CreateBucket or HeadBucket. Every bucket exists, so both just succeed. */
    TOUCH_BUCKET("HEAD");

    private final String method;

    @SuppressWarnings("ImmutableEnumChecker")
    private final Set<String> parameters;

    S3Operation(String method, String... parameters) {
        this.method = method;
        this.parameters = Set.of(parameters);
    }

    static S3Operation of(String httpMethod, boolean hasKey, Set<String> parameters) {
        boolean ofUpload = parameters.contains("uploadId");
        S3Operation operation = switch (httpMethod + (hasKey ? " object" : " bucket")) {
            case "GET object" -> GET_OBJECT;
            case "HEAD object" -> HEAD_OBJECT;
            case "PUT object" -> ofUpload ? UPLOAD_PART : PUT_OBJECT;
            case "POST object" -> parameters.contains("uploads") ? START_UPLOAD : COMPLETE_UPLOAD;
            case "DELETE object" -> ofUpload ? ABORT_UPLOAD : DELETE_OBJECT;
            case "GET bucket" -> parameters.contains("uploads") ? LIST_UPLOADS : LIST_OBJECTS;
            case "POST bucket" -> DELETE_OBJECTS;
            case "PUT bucket", "HEAD bucket" -> TOUCH_BUCKET;
            default -> throw S3Error.notImplemented(httpMethod + " here");
        };
        for (String name : parameters) {
            // The SDKs add x-id to name the operation.
            if (!operation.parameters.contains(name) && !name.equals("x-id"))
                throw S3Error.notImplemented("the parameter " + name);
        }
        return operation;
    }

    /** What statistics and fault rules call it: the HTTP method, except for listings and batched deletes. */
    public String method() {
        return method;
    }

    public boolean isWrite() {
        return method.equals("PUT") || method.equals("POST") || method.equals("DELETE");
    }
}
