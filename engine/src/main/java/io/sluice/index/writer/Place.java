package io.sluice.index.writer;

/** Where a lookup found a document. It is the document's place for as long as that segment lasts. */
public record Place(String segment, int doc) {}
