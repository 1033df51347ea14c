package io.sluice.index.document;

/**
 * The rules that a document's fields were made by. Indexing it again would apply the newest, so it may be amended only
 * while those would make the same fields.
 *
 * @param rules the fingerprint of the whole mapping, or its version, which is always less than any fingerprint
 * @param shape a hash of the fields that it has and of their rules, but not of their values
 */
public record IndexedBy(long rules, long shape) {
    /** No mapping has this version. */
    public static final long NEVER_CURRENT = 0;

    /** For a document that does not say. It is current only while its index has its first mapping. */
    public static final IndexedBy UNKNOWN = new IndexedBy(1, 0);
}
