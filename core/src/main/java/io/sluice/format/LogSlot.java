package io.sluice.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.util.Native;
import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.binary.Formats;
import io.sluice.id.ShardId;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One object of a writer's log: records of any of its shards, or the seal that ends the log. The records are compressed
 * together, since many are too small to shrink alone.
 *
 * @param storedBelow every slot below this one had been stored when this one was sent, so a gap there is no crash's
 */
public record LogSlot(boolean seal, List<Item> items, long storedBelow) {
    /** A writer has at most this many slots on their way, in every release. So a crash leaves gaps only among its last few. */
    public static final int MAX_IN_FLIGHT = 8;

    private static final String LOST = "the store has lost this log slot";
    private static final int FIRST_FORMAT_WITH_STORED_BELOW = 3;
    private static final int FIRST_FORMAT_WITH_PLACE = 5;

    private static final long ANY_PLACE = 0;

    public static final LogSlot SEAL = new LogSlot(true, List.of());

    private static final int LEAST_PACKED_BYTES = 128;

    private static final int LEVEL = 3;
    /** A slot of this size is part of a load. */
    private static final int LOAD_BYTES = 512 << 10;

    /** Digits repeat only by chance. Higher levels find those repeats, which takes five times as long and makes the slot larger. */
    private static final int LEVEL_FOR_VECTORS = 1;

    private static final double DIGITS_IN_VECTORS = 0.4;
    private static final int SAMPLED_ONE_IN = 1_021;

    static {
        // Unpacking the library takes a while and can fail, so it does not wait for the first slot that is large
        // enough.
        Native.load();
    }

    /**
     * One record. Only the shard's primary can read its payload.
     *
     * @param stampMillis the primary's clock as it applied the record, or 0 if its index keeps no history
     */
    public record Item(ShardId shard, long term, byte[] payload, long stampMillis) {
        /** It marks an item with a stamp, where one without has its term. */
        private static final long STAMPED = 0;

        public Item(ShardId shard, long term, byte[] payload) {
            this(shard, term, payload, 0);
        }

        public boolean isStamped() {
            return stampMillis != 0;
        }

        private static Item readFrom(Decoder in) {
            ShardId shard = ShardId.readFrom(in);
            long first = in.number();
            return first == STAMPED
                    ? new Item(shard, in.number(), in.bytes(), in.number())
                    : new Item(shard, first, in.bytes());
        }

        private void writeTo(Encoder out) {
            shard.writeTo(out);
            if (isStamped()) out.number(STAMPED);
            out.number(term).bytes(payload);
            if (isStamped()) out.number(stampMillis);
        }
    }

    /** One that says nothing of the slots before it. */
    public LogSlot(boolean seal, List<Item> items) {
        this(seal, items, 0);
    }

    /** What a takeover puts in the place of a slot that has vanished. It reads as a damaged one, until a backup replaces it. */
    public static byte[] lost() {
        return LOST.getBytes(StandardCharsets.US_ASCII);
    }

    /** The slots below the result were all stored once, as this one shows by being in the slot of that number. */
    public long provesStoredBelow(long number) {
        return seal ? number : Math.max(storedBelow, provenByNumber(number));
    }

    /** The same for a slot that cannot be read. */
    public static long provenByNumber(long number) {
        return number + 1 - MAX_IN_FLIGHT;
    }

    /** As a chapter, which is the same under any key. */
    public byte[] encode() {
        return encode(Formats.written(), ANY_PLACE);
    }

    /** Under any other key it then reads as damaged, so that a wrong backup cannot pass for a lost slot. */
    public byte[] encodeFor(String key) {
        return encodeFor(key, Formats.written());
    }

    public byte[] encodeFor(String key, int format) {
        return encode(format, placeOf(key));
    }

    private static long placeOf(String key) {
        return Integer.toUnsignedLong(key.hashCode()) + 1;
    }

    private byte[] encode(int format, long place) {
        byte[] plain = new Encoder().list(items, Item::writeTo).toBytes();
        byte[] packed = plain.length < LEAST_PACKED_BYTES ? plain : Zstd.compress(plain, levelFor(plain));
        return Envelope.LOG.wrap(format, out -> {
            out.flag(seal);
            if (!seal) out.number(storedBelow);
            if (out.version() >= FIRST_FORMAT_WITH_PLACE) out.number(place);
            if (packed.length < plain.length) out.number(plain.length).bytes(packed);
            else out.number(0).raw(plain, 0, plain.length);
            if (!items.isEmpty()) SlotShards.append(items, out);
        });
    }

    private static int levelFor(byte[] plain) {
        if (plain.length < LOAD_BYTES) return LEVEL;
        long digits = 0;
        for (int i = 0; i < plain.length; i += SAMPLED_ONE_IN) digits += Character.isDigit(plain[i]) ? 1 : 0;
        return (double) digits * SAMPLED_ONE_IN / plain.length > DIGITS_IN_VECTORS ? LEVEL_FOR_VECTORS : LEVEL;
    }

    public static LogSlot decode(byte[] bytes) {
        return decode(bytes, ANY_PLACE);
    }

    /** Decodes what was read from a log under that key. */
    public static Function<byte[], LogSlot> decoderAt(String key) {
        return bytes -> decode(bytes, placeOf(key));
    }

    private static LogSlot decode(byte[] bytes, long foundAt) {
        if (Arrays.equals(bytes, lost())) throw new CorruptDataException(LOST);
        Decoder in = Envelope.LOG.unwrap(bytes);
        boolean seal = in.flag();
        long storedBelow = readStoredBelow(seal, in);
        long place = readPlace(in);
        if (place != foundAt && place != ANY_PLACE && foundAt != ANY_PLACE)
            throw new CorruptDataException("it was written under another key");
        int plainLength = in.format() == 1 ? 0 : in.count();
        Decoder records =
                plainLength == 0 ? in : new Decoder(Frames.unpack(plainLength, in.bytes(), "a log slot's records"));
        return new LogSlot(seal, records.list(Item::readFrom), storedBelow);
    }

    private static long readPlace(Decoder in) {
        return in.format() >= FIRST_FORMAT_WITH_PLACE ? in.number() : ANY_PLACE;
    }

    private static long readStoredBelow(boolean seal, Decoder in) {
        return seal || in.format() < FIRST_FORMAT_WITH_STORED_BELOW ? 0 : in.number();
    }

    /**
     * Whether the bytes are the seal of that key. One that is damaged, or was read wrongly, still is if its body or its checksum is whole:
     * taken for a slot of records, it would give the log a second end.
     */
    public static boolean isSeal(String key, byte[] bytes) {
        try {
            return decode(bytes, placeOf(key)).seal();
        } catch (CorruptDataException _) {
            return sealsFor(key).anyMatch(seal -> sharesBodyOrChecksum(bytes, seal));
        }
    }

    /** A slot with a record is longer. */
    public static boolean hasLengthOfSeal(String key, long length) {
        return sealsFor(key).anyMatch(seal -> seal.length == length);
    }

    /** In each version from 4 on, since a log may be older than the cluster's feature level. */
    private static Stream<byte[]> sealsFor(String key) {
        return IntStream.rangeClosed(Formats.FIRST_WITH_LEVEL, Formats.CURRENT)
                .mapToObj(format -> SEAL.encode(format, placeOf(key)));
    }

    private static boolean sharesBodyOrChecksum(byte[] bytes, byte[] seal) {
        int end = seal.length - Integer.BYTES;
        return bytes.length == seal.length
                && (Arrays.equals(bytes, 0, end, seal, 0, end)
                        || Arrays.equals(bytes, end, seal.length, seal, end, seal.length));
    }

    /** The memory that a slot of that length takes when it is decoded, by its first thirty bytes. They are not checked yet. */
    public static int plainLength(byte[] start, int length) {
        Decoder in = Envelope.LOG.peek(start);
        boolean seal = in.flag();
        readStoredBelow(seal, in);
        readPlace(in);
        return in.format() == 1 ? length : Math.max(length, in.count());
    }
}
