package io.sluice.format;

import com.github.luben.zstd.Zstd;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.id.CheckpointId;
import io.sluice.id.ShardId;
import io.sluice.schema.EncodedBy;
import io.sluice.schema.PlusOne;
import io.sluice.schema.Records;
import io.sluice.schema.Tag;
import io.sluice.shard.CommitPoint;
import io.sluice.shard.Imported;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A checkpoint's content: a {@link CommitPoint} with the place of every file. It counts only once a head names it. */
public record Manifest(
        ShardId shard,
        CheckpointId id,
        @EncodedBy(StoredFile.FileList.class) List<StoredFile> files,
        byte[] readerState,
        byte[] writerState,
        @PlusOne long maxSeqNo,
        long mappingVersion,
        @Tag(value = 1, critical = true) @Nullable Imported imported) {
    /** Where a plain manifest has the length of its index's uuid. */
    private static final int PACKED = 0;
    /** A large shard's is sent every second, and is mostly keys and names that differ in their last letters. */
    private static final int LEAST_PACKED_BYTES = 4 << 10;

    private static final int LEVEL = 1;

    public Manifest(
            ShardId shard,
            CheckpointId id,
            List<StoredFile> files,
            byte[] readerState,
            byte[] writerState,
            long maxSeqNo,
            long mappingVersion) {
        this(shard, id, files, readerState, writerState, maxSeqNo, mappingVersion, null);
    }

    public CommitPoint commitPoint() {
        return new CommitPoint(
                files.stream().map(StoredFile::file).toList(),
                readerState,
                writerState,
                maxSeqNo,
                mappingVersion,
                imported);
    }

    /** The same content, for that shard and with its files in other places. It follows no leader, so no tail is replayed. */
    public Manifest movedTo(ShardId nextShard, UnaryOperator<StoredFile> place) {
        return new Manifest(
                nextShard, id, files.stream().map(place).toList(), readerState, writerState, maxSeqNo, mappingVersion);
    }

    public long sizeBytes() {
        return files.stream().mapToLong(stored -> stored.file().length()).sum();
    }

    public long largestFileBytes() {
        return files.stream().mapToLong(stored -> stored.file().length()).max().orElse(0);
    }

    public byte[] encode() {
        return Envelope.MANIFEST.wrap(out -> {
            byte[] plain = Records.write(this, new Encoder(out.version())).toBytes();
            if (plain.length < LEAST_PACKED_BYTES || plain.length > Frames.MOST_PLAIN_BYTES)
                out.raw(plain, 0, plain.length);
            else out.number(PACKED).number(plain.length).bytes(Zstd.compress(plain, LEVEL));
        });
    }

    public static Manifest decode(byte[] bytes) {
        Decoder in = Envelope.MANIFEST.unwrap(bytes);
        if (in.number() != PACKED) return Envelope.MANIFEST.decode(bytes, Manifest.class);
        byte[] plain = Frames.unpack(in.count(), in.bytes(), "a manifest's contents");
        return Records.read(new Decoder(plain).inFormat(in.format(), "manifest"), Manifest.class);
    }
}
