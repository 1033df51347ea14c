package io.sluice.format;

import io.sluice.binary.Decoder;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.shard.Snapshot;
import java.util.List;
import java.util.function.UnaryOperator;

/** A checkpoint's content: a {@link Snapshot} with the place of every file. It counts only once a head names it. */
public record Manifest(
        ShardId shard,
        CheckpointId id,
        List<StoredFile> files,
        byte[] readerState,
        byte[] writerState,
        long maxSeqNo,
        long mappingVersion) {

    public Snapshot snapshot() {
        return new Snapshot(
                files.stream().map(StoredFile::file).toList(), readerState, writerState, maxSeqNo, mappingVersion);
    }

    /** The same content, for that shard and with its files in other places. */
    public Manifest movedTo(ShardId nextShard, UnaryOperator<StoredFile> place) {
        return new Manifest(
                nextShard, id, files.stream().map(place).toList(), readerState, writerState, maxSeqNo, mappingVersion);
    }

    public long sizeBytes() {
        return files.stream().mapToLong(stored -> stored.file().length()).sum();
    }

    public byte[] encode() {
        return Envelope.MANIFEST.wrap(out -> {
            shard.writeTo(out);
            id.writeTo(out);
            StoredFile.writeAll(files, out);
            out.bytes(readerState).bytes(writerState).number(maxSeqNo + 1).number(mappingVersion);
        });
    }

    public static Manifest decode(byte[] bytes) {
        Decoder in = Envelope.MANIFEST.unwrap(bytes);
        return new Manifest(
                ShardId.readFrom(in),
                CheckpointId.readFrom(in),
                StoredFile.readAll(in),
                in.bytes(),
                in.bytes(),
                in.number() - 1,
                in.number());
    }
}
