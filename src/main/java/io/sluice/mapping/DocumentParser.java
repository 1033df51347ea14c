package io.sluice.mapping;

/** Turns a document's source into Lucene fields. */
@SuppressWarnings("DoNotCallSuggester")
public final class DocumentParser {
    private DocumentParser() {}

    public static ParsedDocument parse(Schema schema, String id, byte[] source) {
        throw new UnsupportedOperationException();
    }
}
