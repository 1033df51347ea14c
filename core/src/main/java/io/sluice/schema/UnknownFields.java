package io.sluice.schema;

import com.google.protobuf.UnknownFieldSet;

/**
 * The tagged fields that a newer release gave a record. A record with a component of this type writes them back as they were, so whatever
 * derives one record from another must pass the component on.
 */
public record UnknownFields(UnknownFieldSet fields) {
    public static final UnknownFields NONE = new UnknownFields(UnknownFieldSet.getDefaultInstance());

    @Override
    public String toString() {
        return fields.asMap().keySet().toString();
    }
}
