package io.sluice.replication.takeover;

import io.sluice.binary.CorruptDataException;
import io.sluice.format.SlotShards;
import io.sluice.id.ShardId;

/** A log slot that cannot be decoded. Whether that matters is for each shard's replay to say. */
final class DamagedSlotException extends RuntimeException {
    private final String key;
    private final byte[] bytes;

    DamagedSlotException(String key, byte[] bytes, CorruptDataException cause) {
        super(key + " is damaged (" + cause.getMessage() + ")", null, false, false);
        this.key = key;
        this.bytes = bytes;
    }

    String key() {
        return key;
    }

    boolean mayHaveRecordsOf(ShardId shard) {
        return SlotShards.mayInclude(bytes, shard);
    }

    CorruptDataException asLoss() {
        return new CorruptDataException(getMessage() + ", and may hold acknowledged writes");
    }
}
