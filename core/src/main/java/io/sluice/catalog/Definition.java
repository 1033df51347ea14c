package io.sluice.catalog;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.catalog.legacy.HiddenSettings;
import io.sluice.error.SluiceException;
import io.sluice.format.Envelope;
import io.sluice.json.Json;
import io.sluice.json.JsonSize;
import io.sluice.schema.Appended;
import io.sluice.schema.Fixed64;
import io.sluice.schema.JsonText;
import io.sluice.schema.Records;
import io.sluice.schema.Tag;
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
    public record Id(long version, @Fixed64 long tag) {}

    /** The object in the bucket. Releases before 0.5.0 stored no change. */
    record InBucket(
            Definition definition,
            @Tag(1) @Appended @Nullable DefinitionChange change) {}

    /** A definition as it is written. A reference has no body. */
    private record Encoded(Id id, @Nullable Body body) {}

    private record Body(
            ObjectNode settings,
            @JsonText String mappings,
            @Tag(value = 1, critical = true) IndexOrigin origin) {}

    private record Content(Body body, int objects, long heapBytes) {
        Content(Body body) {
            this(
                    body,
                    (int) body.mappings
                            .chars()
                            .filter(character -> character == '{')
                            .count(),
                    body.mappings.length()
                            + JsonSize.of(Json.toBytes(body.settings)).treeBytes());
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

    /** That of a new index, which is not in the bucket yet. The settings are shared from here on, and must not be changed. */
    static Definition first(long version, ObjectNode settings, ObjectNode mappings) {
        return of(version, new Body(settings, mappings.toString(), IndexOrigin.NONE));
    }

    private static Definition of(long version, Body body) {
        return new Definition(new Id(version, 0), new Content(body));
    }

    /** A later one with the same origin, which is not in the bucket yet. The settings are shared from here on. */
    public Definition next(ObjectNode nextSettings, ObjectNode nextMappings) {
        return of(id.version() + 1, new Body(nextSettings, nextMappings.toString(), origin()));
    }

    /** The same with another origin and version. It is not in the bucket yet. */
    public Definition with(long version, IndexOrigin next) {
        return of(version, new Body(settings(), mappingsText(), next));
    }

    public IndexOrigin origin() {
        return content().body().origin();
    }

    public Id id() {
        return id;
    }

    public ObjectNode settings() {
        return content().body().settings();
    }

    /** Parses it anew for each call. */
    public ObjectNode mappings() {
        return parse(content().body().mappings());
    }

    /** The mapping as JSON, for an answer that need not build a tree of it. */
    public String mappingsText() {
        return content().body().mappings();
    }

    /** About how many fields it has, or more. It parses nothing. */
    public int width() {
        return damage != null ? 0 : content().objects();
    }

    /** About what it takes on every node, whether or not that compiles it. */
    public long heapBytes() {
        return damage != null ? 0 : content().heapBytes();
    }

    boolean saysTheSameAs(Definition other) {
        return Objects.equals(content, other.content);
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
        return Envelope.DEFINITION.encode(new InBucket(this, null));
    }

    public static Definition decode(byte[] bytes) {
        Definition stored = Envelope.DEFINITION.decode(bytes, InBucket.class).definition();
        if (stored.isReference()) throw new CorruptDataException("the definition is empty");
        return stored;
    }

    static Definition readFrom(Decoder in) {
        Encoded encoded = Records.read(in, Encoded.class);
        Body body = encoded.body();
        if (body != null && !in.hasTaggedFields())
            body = new Body(body.settings, body.mappings, HiddenSettings.extract(body.settings));
        return new Definition(encoded.id(), body == null ? null : new Content(body));
    }

    void writeTo(Encoder out) {
        Body body = content == null ? null : content.body();
        if (body != null && !out.hasTaggedFields())
            body = new Body(HiddenSettings.addTo(body.settings, body.origin), body.mappings, IndexOrigin.NONE);
        Records.write(new Encoded(id, body), out);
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
