package io.sluice.replication.follow;

import io.sluice.blob.Requests;
import io.sluice.format.StoredFile;
import io.sluice.shard.ShardStorage;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.LongConsumer;

/** Writes one request's range of an object into one stripe of a large file. */
final class StripeReceiver implements Requests.Resumable, Closeable {
    private final StoredFile file;
    private final ShardStorage.Stripe stripe;
    private final LongConsumer progress;
    private boolean closed;

    StripeReceiver(StoredFile file, ShardStorage.Stripe stripe, LongConsumer progress) {
        this.file = file;
        this.stripe = stripe;
        this.progress = progress;
    }

    long end() {
        return file.offset() + stripe.end();
    }

    @Override
    public long nextOffset() {
        return file.offset() + stripe.position();
    }

    @Override
    public synchronized void accept(long offset, byte[] bytes, int from, int length) throws IOException {
        long known = nextOffset() - offset;
        if (closed || known < 0 || known >= length) return;
        int count = length - (int) known;
        stripe.append(bytes, from + (int) known, count);
        progress.accept(count);
    }

    /** After this, an abandoned try can no longer touch the file. */
    @Override
    public synchronized void close() {
        closed = true;
    }
}
