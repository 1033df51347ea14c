package io.sluice.format;

import com.github.luben.zstd.Zstd;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.shard.CommitPoint;
import java.util.List;
import java.util.function.UnaryOperator;

/** A checkpoint's content: a {@link CommitPoint} with the place of every file. It counts only once a head names it. */
public record Manifest(
        ShardId shard,
        CheckpointId id,
        List<StoredFile> files,
        byte[] readerState,
        byte[] writerState,
        long maxSeqNo,
        long mappingVersion) {
    /** Where a plain manifest has the length of its index's uuid. */
    private static final int PACKED = 0;
    /** A large shard's is sent every second, and is mostly keys and names that differ in their last letters. */
    private static final int LEAST_PACKED_BYTES = 4 << 10;

    private static final int LEVEL = 1;

    public CommitPoint commitPoint() {
        return new CommitPoint(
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
        Encoder body = new Encoder();
        shard.writeTo(body);
        id.writeTo(body);
        StoredFile.writeAll(files, body);
        byte[] plain = body.bytes(readerState)
                .bytes(writerState)
                .number(maxSeqNo + 1)
                .number(mappingVersion)
                .toBytes();
        return Envelope.MANIFEST.wrap(out -> {
            if (plain.length < LEAST_PACKED_BYTES || plain.length > Frames.MOST_PLAIN_BYTES)
                out.raw(plain, 0, plain.length);
            else out.number(PACKED).number(plain.length).bytes(Zstd.compress(plain, LEVEL));
        });
    }

    public static Manifest decode(byte[] bytes) {
        Decoder start = Envelope.MANIFEST.unwrap(bytes);
        Decoder in = start.number() == PACKED
                ? new Decoder(Frames.unpack(start.count(), start.bytes(), "a manifest's contents"))
                : Envelope.MANIFEST.unwrap(bytes);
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
