package io.sluice.catalog;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import io.sluice.format.Envelope;
import io.sluice.json.Json;
import io.sluice.json.JsonSize;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One version of an index's settings and mapping. It never changes, and has an object of its own in the bucket. The
 * mapping is kept as text, since a node compiles only those of the indices that it works on.
 */
public final class Definition {
    private final Id id;
    private final @Nullable Content content;
    private final @Nullable String damage;

    /**
     * Names a definition among those of its index.
     *
     * @param version rises with every change to the index's settings or mapping
     * @param tag drawn when it is uploaded, since racing changes have the same version. Until then it is 0.
     */
    public record Id(long version, long tag) {
        public static Id readFrom(Decoder in) {
            return new Id(in.number(), in.fixedLong());
        }

        public void writeTo(Encoder out) {
            out.number(version).fixedLong(tag);
        }
    }

    private record Content(ObjectNode settings, String mappings, int objects, long heapBytes) {
        Content(ObjectNode settings, String mappings) {
            this(
                    settings,
                    mappings,
                    (int) mappings.chars().filter(character -> character == '{').count(),
                    mappings.length() + JsonSize.of(Json.toBytes(settings)).treeBytes());
        }
    }

    private Definition(Id id, @Nullable Content content) {
        this(id, content, null);
    }

    private Definition(Id id, @Nullable Content content, @Nullable String damage) {
        this.damage = damage;
        this.id = id;
        this.content = content;
    }

    /** One that is not in the bucket yet. The settings are shared from here on, and must not be changed. */
    public Definition(long version, ObjectNode settings, ObjectNode mappings) {
        this(new Id(version, 0), new Content(settings, mappings.toString()));
    }

    public Id id() {
        return id;
    }

    public ObjectNode settings() {
        return content().settings();
    }

    /** Parses it anew for each call. */
    public ObjectNode mappings() {
        return parse(content().mappings());
    }

    /** The mapping as JSON, for an answer that need not build a tree of it. */
    public String mappingsText() {
        return content().mappings();
    }

    /** About how many fields it has, or more. It parses nothing. */
    public int width() {
        return damage != null ? 0 : content().objects();
    }

    /** About what it takes on every node, whether or not that compiles it. */
    public long heapBytes() {
        return damage != null ? 0 : content().heapBytes();
    }

    boolean isUploaded() {
        return id.tag() != 0;
    }

    Definition tagged(long tag) {
        return new Definition(new Id(id.version(), tag), content);
    }

    /** The id alone, which is all that the catalog's object holds. */
    Definition reference() {
        return new Definition(id, null);
    }

    /** Stands in for one whose object cannot be read. Any use of its settings or mapping is a 503 with that cause. */
    Definition damaged(String cause) {
        return new Definition(id, null, cause);
    }

    /** Why it could not be read, or null. */
    public @Nullable String damage() {
        return damage;
    }

    @Nullable
    SluiceException refusal() {
        return damage == null ? null : new SluiceException(503, "blob_store_exception", damage);
    }

    public void requireWhole() {
        SluiceException refusal = refusal();
        if (refusal != null) throw refusal;
    }

    boolean isReference() {
        return content == null;
    }

    public byte[] encode() {
        return Envelope.DEFINITION.wrap(this::writeTo);
    }

    public static Definition decode(byte[] bytes) {
        Definition stored = readFrom(Envelope.DEFINITION.unwrap(bytes));
        if (stored.isReference()) throw new CorruptDataException("the definition is empty");
        return stored;
    }

    static Definition readFrom(Decoder in) {
        return new Definition(Id.readFrom(in), in.optional(_ -> new Content(parse(in.string()), in.string())));
    }

    void writeTo(Encoder out) {
        id.writeTo(out);
        out.optional(
                content, (whole, _) -> out.json(whole.settings().toString()).json(whole.mappings()));
    }

    static ObjectNode parse(String json) {
        try {
            if (Json.MAPPER.readTree(json) instanceof ObjectNode object) return object;
        } catch (IOException e) {
            throw new CorruptDataException("the catalog is not readable: " + Json.complaint(e));
        }
        throw new CorruptDataException("the catalog holds values that no release writes");
    }

    private Content content() {
        requireWhole();
        return Objects.requireNonNull(content, "only the definition's id was read");
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other == this
                || (other instanceof Definition that && id.equals(that.id) && Objects.equals(content, that.content));
    }

    @Override
    public int hashCode() {
        return id.hashCode();
    }

    @Override
    public String toString() {
        return id.toString();
    }
}
