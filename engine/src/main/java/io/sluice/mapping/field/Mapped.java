package io.sluice.mapping.field;

import com.fasterxml.jackson.databind.node.ObjectNode;

/** A named place in a document: an object, or a field that holds values. */
public sealed interface Mapped permits MappedObject, MappedField {
    /** The canonical mapping, which must not be changed. */
    ObjectNode definition();
}
