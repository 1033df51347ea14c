package io.sluice.blob.s3;

import io.sluice.blob.BlobException.Kind;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkServiceException;

/** What a caller may conclude from each of S3's error replies. */
final class ErrorReplies {
    private ErrorReplies() {}

    static Kind kindOf(SdkServiceException reply) {
        String code = reply instanceof AwsServiceException aws && aws.awsErrorDetails() != null
                ? String.valueOf(aws.awsErrorDetails().errorCode())
                : "";
        return switch (code) {
            // Only the store's own word proves a key absent; a 404 from a wrong URL or bucket does not.
            case "NoSuchKey", "NoSuchUpload" -> Kind.NOT_FOUND;
            case "SlowDown", "SlowDownRead", "SlowDownWrite" -> Kind.THROTTLED;
            case "BadDigest", "XAmzContentChecksumMismatch" -> Kind.DAMAGED;
            // S3 sends these as 400, though they only mean that the connection was slow or cut.
            case "RequestTimeout", "IncompleteBody" -> Kind.UNKNOWN;
            default ->
                switch (reply.statusCode()) {
                    case 412 -> Kind.CONDITION_FAILED;
                    case 429 -> Kind.THROTTLED;
                    case 408, 409 -> Kind.UNKNOWN;
                    case 501 -> Kind.REFUSED;
                    default -> reply.statusCode() >= 300 && reply.statusCode() < 500 ? Kind.REFUSED : Kind.UNKNOWN;
                };
        };
    }
}
