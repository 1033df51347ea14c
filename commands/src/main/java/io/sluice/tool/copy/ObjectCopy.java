package io.sluice.tool.copy;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.blob.StoreRequest;
import io.sluice.runtime.Fibers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Copies one object a part at a time. It appears only once the snapshot's files in it have passed their checksums. For fibers only. */
final class ObjectCopy {
    static final int PART_BYTES = 16 << 20;

    /** S3's limit. */
    private static final int MOST_PARTS = 10_000;

    private final Fibers fibers;
    private final Requests from;
    private final Requests to;
    private final String key;
    private final NeededParts needed;
    private final NeededParts.Check check;

    ObjectCopy(Fibers fibers, Requests from, Requests to, NeededParts needed) {
        this.fibers = fibers;
        this.from = from;
        this.to = to;
        this.key = needed.key();
        this.needed = needed;
        this.check = needed.new Check();
    }

    /** Returns the object's length. */
    long run(LongConsumer onBytes) {
        BlobStore.Start start = from.getStart(key, PART_BYTES);
        if (start == null) throw new CorruptDataException(key + " is missing. Has the snapshot been deleted?");
        if (start.length() > PART_BYTES) {
            copyInParts(start, onBytes);
        } else {
            take(0, start.bytes());
            requireIntact();
            to.putWhole(key, BlobStore.Body.of(start.bytes()));
            onBytes.accept(start.length());
        }
        return start.length();
    }

    private void copyInParts(BlobStore.Start start, LongConsumer onBytes) {
        BlobStore.Upload upload = new BlobStore.Upload(key, to.send(storeRequest(0), store -> store.startUpload(key)));
        List<String> receipts = new ArrayList<>();
        int partBytes = laterPartBytes(start.length());
        for (long offset = 0; offset < start.length(); ) {
            byte[] part = offset == 0
                    ? start.bytes()
                    : from.read(key, offset, (int) Math.min(partBytes, start.length() - offset));
            take(offset, part);
            int number = receipts.size() + 1;
            receipts.add(to.send(
                    storeRequest(part.length), store -> store.uploadPart(upload, number, BlobStore.Body.of(part))));
            onBytes.accept(part.length);
            offset += part.length;
        }
        requireIntact();
        try {
            to.send(storeRequest(0), store -> store.completeUpload(upload, receipts));
        } catch (BlobException e) {
            // An upload that was completed by a try whose reply was lost is not found.
            if (!needed.areWholeIn(to, fibers)) throw e;
        }
    }

    /** The first part is read before the object's length is known. */
    static int laterPartBytes(long length) {
        return Math.toIntExact(Math.max(PART_BYTES, Math.ceilDiv(length - PART_BYTES, MOST_PARTS - 1)));
    }

    private void take(long offset, byte[] part) {
        fibers.perform(() -> check.take(offset, part));
    }

    private void requireIntact() {
        List<String> faults = check.faults();
        if (!faults.isEmpty()) throw new CorruptDataException(key + ": " + faults.getFirst());
    }

    private StoreRequest storeRequest(long bytes) {
        return new StoreRequest(StoreRequest.Verb.UPLOAD, key, bytes);
    }
}
