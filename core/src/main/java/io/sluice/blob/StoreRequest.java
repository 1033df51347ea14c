package io.sluice.blob;

/**
 * One thing that is asked of the store, however many tries it takes.
 *
 * @param key or a listing's prefix
 * @param size the bytes that it moves, or the keys that it deletes
 */
public record StoreRequest(Verb verb, String key, long size) {
    /** Each is named as in S3's reference, with the IAM action that allows it. */
    public enum Verb {
        GET("GetObject", "s3:GetObject"),
        PUT("PutObject", "s3:PutObject"),
        DELETE("DeleteObjects", "s3:DeleteObject"),
        LIST("ListObjectsV2", "s3:ListBucket"),
        UPLOAD("a multipart upload", "s3:PutObject"),
        ABORT_UPLOAD("AbortMultipartUpload", "s3:AbortMultipartUpload"),
        LIST_UPLOADS("ListMultipartUploads", "s3:ListBucketMultipartUploads");

        private final String call;
        private final String permission;

        Verb(String call, String permission) {
            this.call = call;
            this.permission = permission;
        }

        /** Whether that can be the outcome of such a request. If not, the store has answered oddly, and the request is tried again. */
        boolean canEndIn(BlobException.Kind kind) {
            return switch (kind) {
                case NOT_FOUND -> this != DELETE && this != LIST && this != LIST_UPLOADS;
                case CONDITION_FAILED -> this == PUT;
                case LOCAL -> true;
                case THROTTLED, REFUSED, DAMAGED, UNKNOWN -> false;
            };
        }

        @Override
        public String toString() {
            return call + " (" + permission + ")";
        }
    }

    long bytes() {
        return verb == Verb.DELETE ? 0 : size;
    }

    /** S3 counts each key of a batch against its cap. */
    long requests() {
        return verb == Verb.DELETE ? size : 1;
    }

    /** Reads of heads and owner records, on which proofs rest, are not. */
    boolean isDownload() {
        return verb == Verb.GET && size > 0;
    }

    boolean stores() {
        return verb == Verb.PUT || verb == Verb.UPLOAD;
    }
}
