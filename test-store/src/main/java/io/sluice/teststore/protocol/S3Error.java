package io.sluice.teststore.protocol;

/** An error reply. */
public final class S3Error extends RuntimeException {
    private final int status;
    private final String code;

    public S3Error(int status, String code, String message) {
        super(message, null, false, false);
        this.status = status;
        this.code = code;
    }

    public static S3Error noSuchKey() {
        return new S3Error(404, "NoSuchKey", "The specified key does not exist.");
    }

    public static S3Error preconditionFailed() {
        return new S3Error(412, "PreconditionFailed", "At least one of the preconditions did not hold.");
    }

    public static S3Error invalidArgument(String message) {
        return new S3Error(400, "InvalidArgument", message);
    }

    public static S3Error notImplemented(String what) {
        return new S3Error(501, "NotImplemented", "This store does not support " + what + ".");
    }

    public static S3Error slowDown() {
        return new S3Error(503, "SlowDown", "Please reduce your request rate.");
    }

    public static S3Error internal(String message) {
        return new S3Error(500, "InternalError", message);
    }

    public int status() {
        return status;
    }

    public Xml toXml() {
        return new Xml("Error").add("Code", code).add("Message", String.valueOf(getMessage()));
    }
}
