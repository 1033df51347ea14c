package io.sluice.rest.document;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.concurrent.atomic.AtomicInteger;

/** Ids for documents that come without one. Neighbours share a prefix, which keeps Lucene's id index small. */
final class GeneratedIds {
    private static final long PROCESS = new SecureRandom().nextLong();
    private static final AtomicInteger COUNT = new AtomicInteger();

    private GeneratedIds() {}

    /** Twenty characters: the time in units of about a second, this process, and a count. */
    static String next() {
        ByteBuffer id = ByteBuffer.allocate(15).putInt((int) (System.currentTimeMillis() >> 10));
        id.putLong(PROCESS).putInt(11, COUNT.incrementAndGet());
        return Base64.getUrlEncoder().encodeToString(id.array());
    }
}
