package io.sluice.search.term;

import io.sluice.index.document.BooleanTerms;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.ImpactsEnum;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** A term in one checkpoint of a shard. It looks in a segment only when asked about it. Any thread may call it. */
public final class ShardTerm {
    /** A keyword as doc values, which have it for the same documents as its postings do. */
    public record Keyword(SortedSetDocValues values, int ordinal) {}

    private static final List<BytesRef> BOOLEANS =
            List.of(new BytesRef(BooleanTerms.of(false)), new BytesRef(BooleanTerms.of(true)));

    private final Term term;
    private final ShardField field;
    private final @Nullable SegmentTerm[] found;
    private final @Nullable KeptTerms kept;

    ShardTerm(Term term, ShardField field, @Nullable SegmentTerm[] found, @Nullable KeptTerms kept) {
        this.term = term;
        this.field = field;
        this.found = found;
        this.kept = kept;
    }

    public Term term() {
        return term;
    }

    /** A boolean's documents can differ from one checkpoint of a segment to the next. No other term's can. */
    public boolean isNeverAmended() {
        return isNeverAmended(term);
    }

    public static boolean isNeverAmended(Term term) {
        return !BOOLEANS.contains(term.bytes());
    }

    private SegmentTerm in(LeafReaderContext segment) throws IOException {
        SegmentTerm known = found[segment.ord];
        return known != null ? known : lookUp(segment);
    }

    private SegmentTerm lookUp(LeafReaderContext segment) throws IOException {
        TermsEnum dictionary = field.borrow(segment);
        SegmentTerm known = dictionary.seekExact(term.bytes())
                ? new SegmentTerm(dictionary.termState(), dictionary.docFreq(), dictionary.totalTermFreq())
                : SegmentTerm.ABSENT;
        field.giveBack(segment, dictionary);
        found[segment.ord] = known;
        return known;
    }

    /** Deleted documents count. */
    public int docFreq(LeafReaderContext segment) throws IOException {
        return in(segment).docFreq;
    }

    /** Null if no document has it. */
    public @Nullable TermStatistics statistics() throws IOException {
        long docs = 0;
        long occurrences = 0;
        for (LeafReaderContext segment : field.all.segments) {
            SegmentTerm here = in(segment);
            docs += here.docFreq;
            occurrences += here.totalTermFreq;
        }
        return docs == 0 ? null : new TermStatistics(term.bytes(), docs, occurrences);
    }

    /** Some document must have it. */
    public CollectionStatistics fieldStatistics() throws IOException {
        return field.statistics();
    }

    /** The segment must have it, as for all that follow. */
    public PostingsEnum postings(LeafReaderContext segment, int flags) throws IOException {
        TermsEnum dictionary = seek(segment);
        PostingsEnum postings = dictionary.postings(null, flags);
        field.giveBack(segment, dictionary);
        return postings;
    }

    public ImpactsEnum impacts(LeafReaderContext segment) throws IOException {
        TermsEnum dictionary = seek(segment);
        ImpactsEnum impacts = dictionary.impacts(PostingsEnum.FREQS);
        field.giveBack(segment, dictionary);
        return impacts;
    }

    private TermsEnum seek(LeafReaderContext segment) throws IOException {
        SegmentTerm here = in(segment);
        TermsEnum dictionary = field.borrow(segment);
        dictionary.seekExact(term.bytes(), here.state);
        return dictionary;
    }

    /** No document of the segment has it more often. */
    public long mostFreq(LeafReaderContext segment) throws IOException {
        SegmentTerm here = in(segment);
        return here.totalTermFreq - here.docFreq + 1;
    }

    /** No document of the segment that has it has a lower norm. */
    public int leastNorm(LeafReaderContext segment) throws IOException {
        if (kept == null) return 1;
        SegmentTerm here = in(segment);
        if (here.leastNorm == 0)
            here.leastNorm = kept.leastNorm(field.all.keys[segment.ord], segment.reader(), term.field());
        return here.leastNorm;
    }

    /** Null if it is no keyword with doc values, or if its ordinal would be found for this search alone. */
    public @Nullable Keyword asKeyword(LeafReaderContext segment) throws IOException {
        FieldInfo info = kept == null ? null : segment.reader().getFieldInfos().fieldInfo(term.field());
        if (info == null || info.getDocValuesType() != DocValuesType.SORTED_SET) return null;
        SortedSetDocValues values = segment.reader().getSortedSetDocValues(term.field());
        SegmentTerm here = in(segment);
        if (here.rank == 0) here.rank = Math.toIntExact(values.lookupTerm(term.bytes()) + 1);
        return new Keyword(values, here.rank - 1);
    }
}
