package io.sluice.vector.nearest;

/**
 * A document, by its number in the shard, and how far it is from a query.
 *
 * @param family the document itself, or its root if it is nested
 * @param depth how deep the search of its segment had gone when it was met
 */
public record NearDoc(int doc, int family, float distance, float depth) {}
