package io.sluice.index.document;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedDocValuesField;
import org.apache.lucene.document.StoredField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The fields that every document has beside those of its mapping. */
public final class MetadataFields {
    /** One term, the id in UTF-8, and the same as sorted doc values. */
    public static final String ID = "_id";
    /** One term, if the document was given a routing key. The numeric doc values are its hash, for {@link #ORDER}. */
    public static final String ROUTING = "_routing";
    /** Numeric doc values. */
    public static final String SEQ_NO = "_seq_no";

    /** Stored: the id, routing key, version, sequence number and primary term, so that one read finds them all. */
    static final String HEADER = "_header";
    /** Stored, after the header. */
    public static final String SOURCE = "_source";

    /** Stored after the source, if that has vectors: the notes of its {@link Spellings}. */
    static final String SPELLINGS = ".spellings";

    /**
     * Lucene's parent field: numeric doc values on each document that is not nested in another. The writer adds it. No mapping can
     * have a name that starts with a dot.
     */
    public static final String PARENT = ".parent";

    /** One term on each nested document: the path of its object. It also has its root's {@link #ID}, and so is deleted with it. */
    public static final String NESTED_PATH = "_nested_path";

    /** Sorted doc values, in an index with {@code index.sort.*}: the document's place in that order when it was last indexed whole. */
    public static final String ORDER_KEY = ".order";

    /**
     * Of every segment of every index. A routed search asks for one key's documents, so they lie side by side. Lucene trusts a
     * segment's order for the fields that it names, so it names none that a change in place can alter.
     */
    public static final Sort ORDER =
            new Sort(new SortField(ORDER_KEY, SortField.Type.STRING), new SortField(ROUTING, SortField.Type.INT));

    private MetadataFields() {}

    /** The Lucene documents of one source, the root last. Among the mapped fields, a {@link #NESTED_PATH} ends each nested one. */
    public static List<List<IndexableField>> blockOf(StoredDocument document, List<? extends IndexableField> mapped) {
        List<List<IndexableField>> block = new ArrayList<>(1);
        int start = 0;
        for (int i = 0; i < mapped.size(); i++) {
            if (!mapped.get(i).name().equals(NESTED_PATH)) continue;
            List<IndexableField> child = new ArrayList<>(i + 3 - start);
            child.add(new StringField(ID, document.id(), Field.Store.NO));
            // Lucene wants a field to have the same parts in every document.
            child.add(new SortedDocValuesField(ID, new BytesRef(document.id())));
            child.addAll(mapped.subList(start, i + 1));
            block.add(child);
            start = i + 1;
        }
        block.add(withMetadata(
                document,
                start == 0 ? mapped : mapped.subList(start, mapped.size()),
                Spellings.of(document.source(), mapped)));
        return block;
    }

    /** The size of the {@link #blockOf block} that those fields make. */
    public static int docsIn(List<? extends IndexableField> mapped) {
        int docs = 1;
        for (IndexableField field : mapped) {
            if (field.name().equals(NESTED_PATH)) docs++;
        }
        return docs;
    }

    public static List<IndexableField> withMetadata(StoredDocument document, List<? extends IndexableField> mapped) {
        return withMetadata(document, mapped, null);
    }

    private static List<IndexableField> withMetadata(
            StoredDocument document, List<? extends IndexableField> mapped, @Nullable Spellings spellings) {
        List<IndexableField> fields = new ArrayList<>(mapped.size() + 8);
        BytesRef id = new BytesRef(document.id());
        fields.add(new StringField(ID, id, Field.Store.NO));
        fields.add(new SortedDocValuesField(ID, id));
        if (document.routing() != null) fields.add(new StringField(ROUTING, document.routing(), Field.Store.NO));
        fields.add(new NumericDocValuesField(SEQ_NO, document.seqNo()));
        fields.add(new StoredField(HEADER, document.encodeHeader()));
        fields.add(new StoredField(SOURCE, spellings == null ? document.source() : spellings.source()));
        if (spellings != null) fields.add(new StoredField(SPELLINGS, spellings.notes()));
        fields.addAll(mapped);
        // The keys of the order come last. A root that Lucene refuses then has none, and stays with its nested objects.
        if (document.routing() != null)
            fields.add(new NumericDocValuesField(ROUTING, document.routing().hashCode()));
        return fields;
    }
}
