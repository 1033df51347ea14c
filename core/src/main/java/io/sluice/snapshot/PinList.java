package io.sluice.snapshot;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.UnknownFieldException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.format.Envelope;
import io.sluice.format.Keys;
import io.sluice.format.Stored;
import io.sluice.runtime.Fibers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a snapshot pins, stored apart from its record. If the record were the only list, cleanup would have to keep the
 * objects of every shard while that is damaged.
 */
public record PinList(List<String> keys) {
    /** For fibers only. */
    static void store(Fibers fibers, Requests requests, String uuid, SnapshotContent content) {
        byte[] bytes = fibers.call(() -> new PinList(content.pinnedKeys().toList()).encode());
        requests.putWhole(Keys.pinList(uuid), BlobStore.Body.of(bytes));
    }

    /** A snapshot that was copied, or taken by an earlier release, has none at first. For fibers only. */
    static @Nullable PinList read(Fibers fibers, Requests requests, String uuid) {
        BlobStore.Blob blob = requests.get(Keys.pinList(uuid));
        if (blob == null) return null;
        return fibers.call(
                () -> Stored.of(Keys.pinList(uuid), blob, PinList::decode).value());
    }

    /** For fibers only. */
    static boolean isDamaged(Fibers fibers, Requests requests, String uuid) {
        try {
            var _ = read(fibers, requests, uuid);
            return false;
        } catch (CorruptDataException e) {
            return !(e instanceof UnknownFieldException);
        }
    }

    public byte[] encode() {
        return Envelope.PINS.encode(this);
    }

    public static PinList decode(byte[] bytes) {
        return Envelope.PINS.decode(bytes, PinList.class);
    }
}
