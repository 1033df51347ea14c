package io.sluice.index.codec.postings;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.index.Fields;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.MappedMultiFields;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.index.MultiFields;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.ReaderSlice;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/**
 * The postings of a merge's segments as one, to be read once from start to end, one field after another. Lucene's own view can also seek, and passes
 * each posting through five layers and a packed map of doc ids, which was over half of a merge's time.
 */
final class MergedFields extends FilterLeafReader.FilterFields {
    /** A larger merge keeps Lucene's packed maps, which take an eighth of the heap. */
    private static final int MOST_UNPACKED_DOCS = 4_000_000;

    private final MergeState merge;
    private final List<Input> inputs;
    private final MergeBuffers room;
    private final HeapNorms norms;

    private record Input(
            Fields fields, MergeState.DocMap docs, @Nullable Bits live) {}

    private MergedFields(MultiFields all, MergeState merge, List<Input> inputs, HeapNorms norms) {
        super(new MappedMultiFields(merge, all));
        this.merge = merge;
        this.inputs = inputs;
        this.room = new MergeBuffers(inputs.size());
        this.norms = norms;
    }

    static Fields of(MergeState merge, HeapNorms norms) throws IOException {
        List<Input> inputs = new ArrayList<>();
        List<ReaderSlice> slices = new ArrayList<>();
        boolean unpack = merge.segmentInfo.maxDoc() <= MOST_UNPACKED_DOCS;
        for (int i = 0, base = 0; i < merge.maxDocs.length; base += merge.maxDocs[i++]) {
            FieldsProducer fields = merge.fieldsProducers[i];
            if (fields == null) continue;
            merge.checkAborted();
            fields.checkIntegrity();
            // The points are merged later, and look in the maps at random too.
            if (unpack) merge.docMaps[i] = unpacked(merge.docMaps[i], merge.maxDocs[i]);
            inputs.add(new Input(fields, merge.docMaps[i], merge.liveDocs[i]));
            slices.add(new ReaderSlice(base, merge.maxDocs[i], i));
        }
        Fields[] each = inputs.stream().map(Input::fields).toArray(Fields[]::new);
        return new MergedFields(new MultiFields(each, slices.toArray(ReaderSlice[]::new)), merge, inputs, norms);
    }

    private static MergeState.DocMap unpacked(MergeState.DocMap packed, int maxDoc) {
        int[] merged = new int[maxDoc];
        for (int doc = 0; doc < maxDoc; doc++) merged[doc] = packed.get(doc);
        return doc -> merged[doc];
    }

    @Override
    public @Nullable Terms terms(String field) throws IOException {
        merge.checkAborted();
        Terms all = in.terms(field);
        if (all == null || all.hasPayloads() || all.hasOffsets()) return all;
        int flags =
                all.hasPositions() ? PostingsEnum.POSITIONS : all.hasFreqs() ? PostingsEnum.FREQS : PostingsEnum.NONE;
        return new FilterLeafReader.FilterTerms(all) {
            @Override
            public TermsEnum iterator() throws IOException {
                List<MergeInput> having = new ArrayList<>();
                for (Input input : inputs) {
                    Terms terms = input.fields().terms(field);
                    if (terms == null) continue;
                    having.add(
                            new MergeInput(terms.iterator(), input.docs(), input.live(), flags, room, having.size()));
                }
                return new MergedTermsEnum(
                        having, room, all.hasFreqs(), norms.of(merge.mergeFieldInfos.fieldInfo(field)));
            }
        };
    }
}
