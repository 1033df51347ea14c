package io.sluice.mapping;

import io.sluice.index.document.Families;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.document.StoredDocuments;
import io.sluice.mapping.field.MappedField;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.internal.hppc.IntHashSet;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/**
 * Tells from their sources which documents of a segment have a value for a field that makes no Lucene field. A value that does make one
 * does not count: if the segment lacks it, it was written before the field was mapped, and a job that indexes such documents again must
 * find them. One thread at a time may use it.
 */
public final class UnlistedValues {
    private final Schema schema;
    private final String field;
    private final LeafReader segment;
    private final @Nullable Families families;
    private final StoredDocuments sources;

    /** A source that has a value has one of these texts. */
    private final List<String> signs;

    /** Among the last root that was parsed and its nested objects. */
    private final IntHashSet holders = new IntHashSet();

    private int parsedRoot = -1;

    public UnlistedValues(Schema schema, String field, LeafReader segment) throws IOException {
        this.schema = schema;
        this.field = field;
        this.segment = segment;
        this.families = Descent.familiesOf(segment);
        this.sources = new StoredDocuments(segment);
        this.signs = signsOf(schema, field);
    }

    /** The last step of a key, up to any character that JSON may spell in another way, and the escape that can spell any. */
    private static List<String> signsOf(Schema schema, String field) {
        List<String> signs = new ArrayList<>(List.of("\\u"));
        for (String path : schema.sourcePaths(Objects.requireNonNull(schema.field(field))))
            signs.add(path.substring(path.lastIndexOf('.') + 1).replaceFirst("(?s)[^\\w@-].*", ""));
        return signs;
    }

    /** It answers for deleted documents too, so that a cached result also serves a view from before their deletion. */
    public boolean areIn(int doc) throws IOException {
        int root = families == null ? doc : families.roots().nextSetBit(doc);
        if (root != parsedRoot && root != DocIdSetIterator.NO_MORE_DOCS) parse(root);
        return holders.contains(doc);
    }

    private void parse(int root) throws IOException {
        parsedRoot = root;
        holders.clear();
        int start = families == null ? root : Families.startOf(root, families.roots());
        boolean listed = false;
        boolean indexed = false;
        for (IndexableField made : fieldsOf(root)) {
            if (made.name().equals(MetadataFields.NESTED_PATH)) {
                int object = nextAt(made.stringValue(), start, root);
                if (object < root) start = object + 1;
                if (object < root && listed && !indexed) holders.add(object);
                listed = false;
                indexed = false;
            }
            listed |= made.name().equals(MappedField.FIELD_NAMES) && field.equals(made.stringValue());
            indexed |= made.name().equals(field);
        }
        if (listed && !indexed) holders.add(root);
    }

    private List<IndexableField> fieldsOf(int root) throws IOException {
        StoredDocument document;
        try {
            document = sources.read(root, true);
        } catch (RuntimeException e) {
            // A document that Lucene refused stays in its segment, deleted from the start and with only some of its
            // fields.
            Bits live = segment.getLiveDocs();
            if (live == null || live.get(root)) throw e;
            return List.of();
        }
        // Parsing costs several times as much as reading, and most documents that lack the name do lack the field.
        String source = new String(document.source(), StandardCharsets.ISO_8859_1);
        if (signs.stream().noneMatch(source::contains)) return List.of();
        return DocumentParser.parseLenient(schema, document.id(), document.source());
    }

    /** The root, if the objects at that path were not mapped yet, and so have no documents. */
    private int nextAt(String path, int start, int root) throws IOException {
        return families == null
                ? root
                : Math.min(root, families.at(path, segment).nextSetBit(start));
    }
}
