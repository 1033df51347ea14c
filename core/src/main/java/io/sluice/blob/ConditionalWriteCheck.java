package io.sluice.blob;

import io.sluice.blob.BlobStore.Condition;
import java.nio.charset.StandardCharsets;

/** Makes sure that the store honours conditional writes, on which every promise rests. */
public final class ConditionalWriteCheck {
    private static final String KEY = "probe";
    private static final byte[] CONTENT =
            "Nodes test conditional writes on this object.\n".getBytes(StandardCharsets.UTF_8);

    private ConditionalWriteCheck() {}

    /** Throws {@link IllegalStateException} on a store that ignores them. */
    public static void run(Requests requests) {
        // The first write creates the object in a new bucket.
        boolean honoured = requests.refuses(KEY, CONTENT, Condition.ABSENT);
        if (!honoured) honoured = requests.refuses(KEY, CONTENT, Condition.ABSENT);
        if (!honoured) throw ignored("If-None-Match");
        if (!requests.refuses(KEY, CONTENT, new Condition.Matches("\"" + "0".repeat(32) + "\"")))
            throw ignored("If-Match");
    }

    private static IllegalStateException ignored(String header) {
        return new IllegalStateException("the blob store ignores conditional writes: a PUT with a failing " + header
                + " succeeded. Two primaries could then both acknowledge writes, so this node will not start."
                + " Use a store that supports conditional PUT, such as Amazon S3 or a current MinIO.");
    }
}
