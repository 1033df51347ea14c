package io.sluice.catalog;

import io.sluice.binary.Decoder;
import io.sluice.format.Envelope;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How a definition came to be its index's, which only a rewind needs to know. It ends the definition's object, where release 0.4.0 does
 * not look.
 *
 * @param atMillis between the request and its acknowledgment, by the clock of the node that stored it
 * @param replicas the one setting that can change and is not in the definition
 * @param previous the one that it replaced in the catalog, or null for a new index
 */
public record DefinitionChange(long atMillis, int replicas, Definition.@Nullable Id previous) {
    public byte[] encodeAfter(Definition definition) {
        return Envelope.DEFINITION.wrap(out -> {
            definition.writeTo(out);
            out.number(atMillis).number(replicas).optional(previous, Definition.Id::writeTo);
        });
    }

    /** Empty if an earlier release wrote the object. */
    public static Optional<DefinitionChange> decode(byte[] object) {
        Decoder in = Envelope.DEFINITION.unwrap(object);
        var _ = Definition.readFrom(in);
        if (in.remaining() == 0) return Optional.empty();
        return Optional.of(new DefinitionChange(in.number(), in.count(), in.optional(Definition.Id::readFrom)));
    }
}
