package io.sluice.write;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.binary.Formats;
import io.sluice.error.SluiceException;
import io.sluice.script.Script;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One request about one document. */
public record Operation(String id, @Nullable String routing, WriteCondition condition, Action action) {
    public static final int MAX_SOURCE_BYTES = 16 << 20;

    /** What an operation costs beside its own bytes: the objects around it, and the document that it may load. */
    public static final int OVERHEAD_BYTES = 2048;

    public sealed interface Action {}

    public record Index(byte[] source) implements Action {}

    /** Makes a new source of the document's own. If there is no document, {@link #upsert} becomes it. */
    public sealed interface Change extends Action {
        byte @Nullable [] upsert();

        boolean returnSource();
    }

    /** Merges {@code changes}, which must be a valid JSON object, into the document. */
    public record Update(byte[] changes, byte @Nullable [] upsert, boolean detectNoop, boolean returnSource)
            implements Change {}

    /**
     * Runs a script on the document. It carries its clock and its seed, so that deciding it again gives the same result.
     *
     * @param runsOnUpsert whether the script is run on {@code upsert} too
     * @param index the name that the script sees
     * @param byQuery if so, it is an error to set an unknown {@code op} or change the metadata
     */
    public record Scripted(
            Script script,
            byte @Nullable [] upsert,
            boolean runsOnUpsert,
            boolean returnSource,
            String index,
            long nowMillis,
            long seed,
            boolean byQuery)
            implements Change {}

    /** In any scope but a document's, it only writes a marker. */
    public record Delete(MarkerScope scope) implements Action {
        public Delete() {
            this(MarkerScope.DOCUMENT);
        }
    }

    /** Reads the latest write if it is {@code realtime}, and otherwise the published checkpoint. */
    public record Get(boolean realtime) implements Action {}

    public static void requireWithinLimit(String id, int sourceBytes) {
        if (sourceBytes > MAX_SOURCE_BYTES) {
            throw SluiceException.illegalArgument(
                    "document [" + id + "] has " + sourceBytes + " bytes, and the limit is " + MAX_SOURCE_BYTES);
        }
    }

    public static Operation readFrom(Decoder in) {
        return readFrom(in, null);
    }

    public static List<Operation> readAll(Decoder in) {
        List<Operation> all = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) all.add(readFrom(in, all.isEmpty() ? null : all.getLast()));
        return Collections.unmodifiableList(all);
    }

    private static Script scriptOf(@Nullable Operation operation) {
        if (operation != null && operation.action instanceof Scripted scripted) return scripted.script();
        throw new CorruptDataException("an operation repeats a script that is not there");
    }

    private static Scripted readScripted(Script script, Decoder in) {
        return new Scripted(
                script,
                in.optional(Decoder::bytes),
                in.flag(),
                in.flag(),
                in.string(),
                in.number(),
                in.fixedLong(),
                in.flag());
    }

    private static Operation readFrom(Decoder in, @Nullable Operation previous) {
        String id = in.string();
        String routing = in.optionalString();
        WriteCondition condition = WriteCondition.readFrom(in);
        int action = in.count();
        if (action == 2 && condition.isOfRebuild()) {
            MarkerKey key = LegacyDeletes.keyOf(id, routing);
            return new Operation(key.id(), routing, condition, new Delete(key.scope()));
        }
        return new Operation(
                id,
                routing,
                condition,
                switch (action) {
                    case 0 -> new Index(in.bytes());
                    case 1 -> new Update(in.bytes(), in.optional(Decoder::bytes), in.flag(), in.flag());
                    case 2 -> new Delete();
                    case 3 -> new Get(in.flag());
                    case 4 -> readScripted(Script.readFrom(in), in);
                    case 5 -> readScripted(scriptOf(previous), in);
                    case 6 -> new Delete(MarkerScope.readFrom(in));
                    default -> throw new CorruptDataException("unknown operation");
                });
    }

    public void writeTo(Encoder out) {
        writeTo(out, null);
    }

    public static Encoder writeAll(List<Operation> operations, Encoder out) {
        out.number(operations.size());
        Operation previous = null;
        for (Operation operation : operations) {
            operation.writeTo(out, previous);
            previous = operation;
        }
        return out;
    }

    /** A job's script is sent once for each batch. */
    private boolean repeatsScriptOf(@Nullable Operation previous) {
        return action instanceof Scripted own
                && own.byQuery()
                && previous != null
                && previous.action instanceof Scripted other
                && own.script().equals(other.script());
    }

    private void writeTo(Encoder out, @Nullable Operation previous) {
        boolean ofRebuild = action instanceof Delete && condition.isOfRebuild();
        boolean legacy = ofRebuild && out.version() < Formats.FIRST_TAGGED;
        if (legacy) out.string(LegacyDeletes.idFor(key())).optionalString(LegacyDeletes.routingFor(key(), routing));
        else out.string(id).optionalString(routing);
        condition.writeTo(out);
        switch (action) {
            case Index index -> out.number(0).bytes(index.source());
            case Update update ->
                out.number(1)
                        .bytes(update.changes())
                        .optional(update.upsert(), (bytes, _) -> out.bytes(bytes))
                        .flag(update.detectNoop())
                        .flag(update.returnSource());
            case Scripted scripted -> {
                if (repeatsScriptOf(previous)) out.number(5);
                else scripted.script().writeTo(out.number(4));
                out.optional(scripted.upsert(), (bytes, _) -> out.bytes(bytes))
                        .flag(scripted.runsOnUpsert())
                        .flag(scripted.returnSource());
                out.string(scripted.index())
                        .number(scripted.nowMillis())
                        .fixedLong(scripted.seed())
                        .flag(scripted.byQuery());
            }
            case Delete delete -> {
                if (ofRebuild && !legacy) delete.scope().writeTo(out.number(6));
                else out.number(2);
            }
            case Get get -> out.number(3).flag(get.realtime());
        }
    }

    public MarkerKey key() {
        return new MarkerKey(action instanceof Delete delete ? delete.scope() : MarkerScope.DOCUMENT, id);
    }

    public boolean writes() {
        return !(action instanceof Get);
    }

    /** An estimate of the memory that it takes on its way, which also tracks the time to apply it. */
    public long costBytes() {
        return OVERHEAD_BYTES
                + (routing == null ? 0L : routing.length())
                + switch (action) {
                    case Index index -> index.source().length;
                    case Update update ->
                        update.changes().length + (update.upsert() == null ? 0 : update.upsert().length);
                    case Scripted scripted ->
                        scripted.script().length() + (scripted.upsert() == null ? 0 : scripted.upsert().length);
                    case Delete _, Get _ -> 0;
                };
    }

    /** What it adds to a batch that ends with that one. */
    public long costBytesAfter(@Nullable Operation previous) {
        return costBytes() - (repeatsScriptOf(previous) ? scriptOf(this).length() : 0);
    }

    public static long costBytes(List<Operation> operations) {
        long total = 0;
        Operation previous = null;
        for (Operation operation : operations) {
            total += operation.costBytesAfter(previous);
            previous = operation;
        }
        return total;
    }
}
