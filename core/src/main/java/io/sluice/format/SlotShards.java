package io.sluice.format;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Encoder;
import io.sluice.id.ShardId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * The end of a log slot's body, which says whose records the slot has. It has a checksum of its own, so that damage to the
 * rest need not stop the other shards of the writer.
 */
public final class SlotShards {
    /** The count, this part's checksum and the envelope's. */
    private static final int END_BYTES = 3 * Integer.BYTES;

    private SlotShards() {}

    static void append(List<LogSlot.Item> items, Encoder out) {
        int[] hashes =
                items.stream().mapToInt(item -> hash(item.shard())).distinct().toArray();
        Encoder list = new Encoder();
        for (int hash : hashes) list.fixedInt(hash);
        byte[] bytes = list.fixedInt(hashes.length).toBytes();
        out.raw(bytes, 0, bytes.length).fixedInt(checksum(bytes, 0, bytes.length));
    }

    /** False only if this part of a damaged slot is whole, and lacks the shard. */
    public static boolean mayInclude(byte[] slot, ShardId shard) {
        int countAt = slot.length - END_BYTES;
        if (countAt < 0 || isOfAnotherKey(slot)) return true;
        ByteBuffer bytes = ByteBuffer.wrap(slot);
        int count = bytes.getInt(countAt);
        if (count <= 0 || count > countAt / Integer.BYTES) return true;
        int start = countAt - count * Integer.BYTES;
        int end = countAt + Integer.BYTES;
        return bytes.getInt(end) != checksum(slot, start, end - start)
                || IntStream.range(0, count).anyMatch(i -> bytes.getInt(start + i * Integer.BYTES) == hash(shard));
    }

    /** An object that is unfit and yet whole was put in the slot's place, and says nothing of what was there. */
    private static boolean isOfAnotherKey(byte[] slot) {
        try {
            var _ = Envelope.LOG.unwrap(slot);
            return true;
        } catch (CorruptDataException _) {
            return false;
        }
    }

    private static int hash(ShardId shard) {
        return 31 * shard.indexUuid().hashCode() + shard.number();
    }

    private static int checksum(byte[] bytes, int from, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, from, length);
        return (int) crc.getValue();
    }
}
