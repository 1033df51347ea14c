package io.sluice.query.ltr;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an {@code sltr} query names: a model with its own copy of the features that it was trained on, or features alone, to log them.
 * Each is stored as one object that never changes, and is known by that object's tag.
 */
public record Ranker(FeatureSet features, @Nullable RankingModel model) {
    private static final ScopedValue<Map<Long, Ranker>> LOADED = ScopedValue.newInstance();

    private static final int MODEL_BYTES_FOR_A_STORED_ONE = 4;

    /** The two that a catalog names. */
    public enum Kind {
        FEATURESET,
        MODEL;

        /** As in a query and in an answer. */
        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }

        /** The kind of its attachment. */
        public String stored() {
            return "ltr_" + label();
        }

        public SluiceException missing(String name) {
            return new SluiceException(404, "resource_not_found_exception", "Unknown " + label() + " [" + name + "]");
        }
    }

    /** The name of an attachment. The default store's is empty, and no store's has a slash. */
    public static String nameIn(String store, String name) {
        return store + "/" + name;
    }

    public static Ranker decode(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new Ranker(
                FeatureSet.parse(in.string()),
                in.<RankingModel>optional(_ -> in.flag() ? Forest.readFrom(in) : LinearModel.readFrom(in)));
    }

    /** The {@link FeatureSet#json} in an encoded one. */
    public static String featuresIn(byte[] encoded) {
        return new Decoder(encoded).string();
    }

    /** What {@link #decode} may take. */
    public static long mostBytesOf(byte[] encoded) {
        int featureBytes = new Decoder(encoded).count();
        return FeatureSet.heapBytesOf(featureBytes)
                + (long) MODEL_BYTES_FOR_A_STORED_ONE * (encoded.length - featureBytes);
    }

    public byte[] encode() {
        return new Encoder()
                .string(features.json())
                .optional(model, (present, out) -> present.writeTo(out.flag(present instanceof Forest)))
                .toBytes();
    }

    public long heapBytes() {
        return features.heapBytes() + (model == null ? 0 : model.heapBytes());
    }

    /** Queries that are compiled meanwhile may name these, by their tags. Reading one takes a request to the store, which no search thread may wait for. */
    public static <T, E extends Exception> T among(Map<Long, Ranker> loaded, ScopedValue.CallableOp<T, E> work)
            throws E {
        return loaded.equals(loaded())
                ? work.call()
                : ScopedValue.where(LOADED, loaded).call(work);
    }

    /** Those that {@link #among} has given this thread. */
    public static Map<Long, Ranker> loaded() {
        return LOADED.orElse(Map.of());
    }
}
