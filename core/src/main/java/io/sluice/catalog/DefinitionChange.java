package io.sluice.catalog;

import io.sluice.format.Envelope;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How a definition came to be its index's, which only a rewind needs to know. It is in the definition's object.
 *
 * @param atMillis between the request and its acknowledgment, by the clock of the node that stored it
 * @param replicas the one setting that can change and is not in the definition
 * @param previous the one that it replaced in the catalog, or null for a new index
 */
public record DefinitionChange(long atMillis, int replicas, Definition.@Nullable Id previous) {
    public byte[] encodeAfter(Definition definition) {
        return Envelope.DEFINITION.encode(new Definition.InBucket(definition, this));
    }

    /** Empty if an earlier release wrote the object. */
    public static Optional<DefinitionChange> decode(byte[] object) {
        return Optional.ofNullable(
                Envelope.DEFINITION.decode(object, Definition.InBucket.class).change());
    }
}
