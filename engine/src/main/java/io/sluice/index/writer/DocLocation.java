package io.sluice.index.writer;

/** Where a lookup found a document. It is the document's place for as long as that segment lasts. */
public record DocLocation(String segment, int doc) {}
