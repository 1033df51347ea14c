package io.sluice.write.primary;

import io.sluice.error.SluiceException;
import io.sluice.index.document.MetadataFields;
import io.sluice.json.Json;
import io.sluice.json.JsonSize;
import io.sluice.mapping.Schema;
import io.sluice.memory.MemoryClaim;
import io.sluice.query.IndexFieldTexts;
import io.sluice.query.QueryCompiler;
import io.sluice.query.StoppableSearcher;
import io.sluice.query.knn.KnnCandidates;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.limit.Strides;
import io.sluice.write.PublishedMatches;
import io.sluice.write.SeqNos;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.SimpleCollector;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;

/** Finds one query's matches in one checkpoint, up to a sequence number. */
final class MatchChooser {
    /** Its router has given up by then. */
    private static final Duration MAX_TIME = Duration.ofSeconds(30);

    /** The answer is kept, and then encoded in a buffer that doubles and is copied. */
    private static final int COPIES = 4;

    private static final int SET_BYTES_PER_NUMBER = 32;

    private final StoppableSearcher searcher;
    private final Supplier<List<String>> indexNames;
    private final MemoryClaim memory;
    private final long lastSeqNo;
    private final FixedBitSet picked;
    private final long startNanos = System.nanoTime();
    private long[] found = {};
    private int count;
    private long[] listed = {};
    private long workingBytes;

    private long newestSeqNo = -1;
    private long oldestSparedSeqNo = Long.MAX_VALUE;

    /** Unless all the numbers were asked for, only the newest is there. */
    record Picked(FixedBitSet docs, long newestSeqNo, long oldestSparedSeqNo, SeqNos seqNos) {}

    /** @param indexNames gives the name and aliases of the index, and may block */
    MatchChooser(IndexReader reader, Supplier<List<String>> indexNames, long lastSeqNo, MemoryClaim memory) {
        this.indexNames = indexNames;
        this.lastSeqNo = lastSeqNo;
        this.picked = new FixedBitSet(reader.maxDoc());
        this.searcher = new StoppableSearcher(reader, this::hold);
        this.memory = memory;
    }

    /** Throws a 400 if the query cannot run, and what {@link MemoryClaim#add} throws. */
    Picked choose(PublishedMatches matches, Schema schema) throws IOException {
        SeqNos chosen;
        try {
            if (matches instanceof PublishedMatches.Rest rest) leaveOut(rest.listed());
            Weight weight = RequestWork.reportingTo(this::hold, () -> weigh(matches.whole(), schema));
            boolean numbered = matches instanceof PublishedMatches.OfQuery query && query.forDeletion();
            RequestWork.reportingTo(this::hold, () -> collect(weight, numbered));
            Arrays.sort(found, 0, count);
            chosen = numbered || newestSeqNo < 0 ? SeqNos.of(found, count) : SeqNos.of(new long[] {newestSeqNo}, 1);
        } catch (IndexSearcher.TooManyClauses e) {
            throw SluiceException.illegalArgument("the query has too many clauses: " + e.getMessage());
        } catch (IllegalArgumentException e) {
            // Lucene checks some things, such as boosts, only as it rewrites a query.
            throw SluiceException.illegalArgument("failed to create query: " + e.getMessage());
        } finally {
            memory.release(workingBytes);
        }
        memory.add(COPIES * chosen.memoryBytes());
        return new Picked(picked, newestSeqNo, oldestSparedSeqNo, chosen);
    }

    private void leaveOut(List<SeqNos> pages) {
        // A number takes at least a byte there, and here two arrays have it.
        hold(2L * Long.BYTES * pages.stream().mapToLong(SeqNos::memoryBytes).sum());
        listed = pages.stream()
                .map(SeqNos::toArray)
                .flatMapToLong(Arrays::stream)
                .toArray();
        Arrays.sort(listed);
    }

    /** It asks for scores, as a search does. Lucene drops the boosts of a query that does not, though a {@code min_score} needs them. */
    private Weight weigh(PublishedMatches wanted, Schema schema) throws IOException {
        searcher.setSimilarity(schema.similarity());
        BooleanQuery.Builder shown = new BooleanQuery.Builder();
        switch (wanted) {
            case PublishedMatches.OfQuery matches -> {
                // An alias stands for the documents that a search through it shows.
                Query filter = matches.filter() == null ? null : compile(matches.filter(), matches, schema);
                shown.add(
                        KnnCandidates.among(filter, () -> compile(matches.query(), matches, schema.hidingNothing())),
                        Occur.MUST);
                if (filter != null) shown.add(filter, Occur.FILTER);
            }
            case PublishedMatches.Numbered numbered -> {
                hold(SET_BYTES_PER_NUMBER * numbered.seqNos().memoryBytes());
                shown.add(
                        NumericDocValuesField.newSlowSetQuery(
                                MetadataFields.SEQ_NO, numbered.seqNos().toArray()),
                        Occur.FILTER);
            }
            case PublishedMatches.Further _, PublishedMatches.Rest _ ->
                throw new IllegalStateException("a part of a choice has no query");
        }
        return searcher.createWeight(searcher.rewrite(shown.build()), ScoreMode.COMPLETE, 1);
    }

    private Query compile(String text, PublishedMatches.OfQuery matches, Schema schema) {
        byte[] json = text.getBytes(StandardCharsets.UTF_8);
        hold(JsonSize.of(json).treeBytes());
        List<String> names = IndexFieldTexts.mayBeIn(text) ? indexNames.get() : List.of();
        return QueryCompiler.compile(schema, names, Json.parse(json), matches.nowMillis())
                .query();
    }

    private FixedBitSet collect(Weight weight, boolean numbered) throws IOException {
        Strides strides = searcher.strides();
        for (LeafReaderContext segment : searcher.getLeafContexts()) {
            NumericDocValues seqNos = DocValues.getNumeric(segment.reader(), MetadataFields.SEQ_NO);
            Collector picker = new SimpleCollector() {
                @Override
                public void collect(int doc) throws IOException {
                    if (seqNos.advanceExact(doc)) pick(segment.docBase + doc, seqNos.longValue(), numbered);
                }

                @Override
                public ScoreMode scoreMode() {
                    return ScoreMode.COMPLETE;
                }
            };
            StoppableSearcher.score(weight, segment, segment.reader().getLiveDocs(), picker, strides);
        }
        return picked;
    }

    private void pick(int doc, long seqNo, boolean numbered) {
        if (Arrays.binarySearch(listed, seqNo) >= 0) return;
        if (seqNo > lastSeqNo) {
            oldestSparedSeqNo = Math.min(oldestSparedSeqNo, seqNo);
            return;
        }
        picked.set(doc);
        newestSeqNo = Math.max(newestSeqNo, seqNo);
        if (numbered) add(seqNo);
    }

    private void add(long seqNo) {
        if (count == found.length) {
            int length = ArrayUtil.oversize(count + 1, Long.BYTES);
            // Growing and sorting each take a second array.
            hold(2L * Long.BYTES * (length - count));
            found = Arrays.copyOf(found, length);
        }
        found[count++] = seqNo;
    }

    private void hold(long bytes) {
        requireTime();
        memory.add(bytes);
        workingBytes += bytes;
    }

    private void requireTime() {
        if (System.nanoTime() - startNanos > MAX_TIME.toNanos())
            throw new SluiceException(
                    503,
                    "search_phase_execution_exception",
                    "Time exceeded: the query took longer than " + MAX_TIME.toSeconds() + " s");
    }
}
