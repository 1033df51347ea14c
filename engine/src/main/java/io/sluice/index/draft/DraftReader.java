package io.sluice.index.draft;

import io.sluice.index.document.MetadataFields;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.apache.lucene.codecs.DocValuesProducer;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.codecs.KnnVectorsReader;
import org.apache.lucene.codecs.NormsProducer;
import org.apache.lucene.codecs.PointsReader;
import org.apache.lucene.codecs.StoredFieldsReader;
import org.apache.lucene.codecs.TermVectorsReader;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.LeafMetaData;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.Version;
import org.jspecify.annotations.Nullable;

/** A finished draft, with as much of a segment's interface as it takes to write it. */
final class DraftReader extends CodecReader {
    private final DraftStoredFields stored;
    private final int docs;
    private final boolean hasBlocks;
    private final FieldInfos infos;
    private final SortedMap<String, Supplier<Terms>> postings = new TreeMap<>();
    private final Map<String, ValueRuns> points = new HashMap<>();
    private final Map<String, ValueRuns> norms = new HashMap<>();
    private final DraftDocValues docValues = new DraftDocValues();
    private final RadixSort sort = new RadixSort();

    /** @param newDocs each document's id in the segment, or -1 if it is left out */
    DraftReader(Collection<DraftField> fields, DraftStoredFields stored, int[] newDocs, int docs, boolean hasBlocks) {
        this.docs = docs;
        this.stored = stored;
        this.hasBlocks = hasBlocks;
        Set<FieldInfo> inUse = new LinkedHashSet<>();
        for (DraftField field : fields) {
            if (take(field, newDocs)) inUse.add(field.info);
        }
        stored.addFieldsTo(inUse);
        this.infos = new FieldInfos(inUse.toArray(FieldInfo[]::new));
    }

    /** Returns whether any document that is left has the field. */
    private boolean take(DraftField field, int[] newDocs) {
        String name = field.info.name;
        int[] inOrder = field.terms.inOrder(sort);
        ValueRuns values = field.docValues.renumbered(newDocs);
        if (field.hasTermsAsDocValues()) docValues.addTerms(name, values, field.terms, inOrder);
        else docValues.addNumbers(name, values);
        // Postings are the bulk of a draft, so only one field's are copied at a time.
        if (field.postings.keepsAny(newDocs))
            postings.put(name, () -> new DraftPostings(field.info, field.terms, inOrder, field.postings, newDocs));
        if (field.points.keepsAny(newDocs)) points.put(name, field.points.renumbered(newDocs));
        if (field.norms.keepsAny(newDocs)) norms.put(name, field.norms.renumbered(newDocs));
        return values.runs() > 0 || postings.containsKey(name) || points.containsKey(name) || norms.containsKey(name);
    }

    static UnsupportedOperationException onlyForWriting() {
        return new UnsupportedOperationException("a draft is only read to be written");
    }

    @Override
    public StoredFieldsReader getFieldsReader() {
        return stored;
    }

    @Override
    public FieldsProducer getPostingsReader() {
        return new Postings();
    }

    @Override
    public DocValuesProducer getDocValuesReader() {
        return docValues;
    }

    @Override
    public PointsReader getPointsReader() {
        return new Points();
    }

    @Override
    public NormsProducer getNormsReader() {
        return new Norms();
    }

    @Override
    public @Nullable TermVectorsReader getTermVectorsReader() {
        return null;
    }

    @Override
    public @Nullable KnnVectorsReader getVectorReader() {
        return null;
    }

    @Override
    public FieldInfos getFieldInfos() {
        return infos;
    }

    @Override
    public LeafMetaData getMetaData() {
        return new LeafMetaData(Version.LATEST.major, Version.LATEST, MetadataFields.ORDER, hasBlocks);
    }

    @Override
    public @Nullable Bits getLiveDocs() {
        return null;
    }

    @Override
    public int numDocs() {
        return maxDoc();
    }

    @Override
    public int maxDoc() {
        return docs;
    }

    @Override
    public @Nullable CacheHelper getCoreCacheHelper() {
        return null;
    }

    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
        return null;
    }

    private final class Postings extends FieldsProducer implements Presorted {
        @Override
        public Iterator<String> iterator() {
            return postings.keySet().iterator();
        }

        @Override
        public @Nullable Terms terms(String field) {
            Supplier<Terms> terms = postings.get(field);
            return terms == null ? null : terms.get();
        }

        @Override
        public int size() {
            return postings.size();
        }

        @Override
        public void checkIntegrity() {}

        @Override
        public void close() {}
    }

    private final class Points extends PointsReader implements Presorted {
        @Override
        public PointValues getValues(String field) {
            return new DraftPoints(infos.fieldInfo(field), Objects.requireNonNull(points.get(field)));
        }

        @Override
        public void checkIntegrity() {}

        @Override
        public void close() {}
    }

    private final class Norms extends NormsProducer {
        @Override
        public NumericDocValues getNorms(FieldInfo field) throws IOException {
            return Column.of(Objects.requireNonNull(norms.get(field.name)), DocValues.emptySortedSet())
                    .getNumeric(field);
        }

        @Override
        public void checkIntegrity() {}

        @Override
        public void close() {}
    }
}
