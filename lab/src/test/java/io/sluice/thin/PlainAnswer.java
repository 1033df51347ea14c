package io.sluice.thin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Decoder;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.query.QueryCompiler;
import io.sluice.search.aggregation.Output;
import io.sluice.search.aggregation.TallyBucket;
import io.sluice.search.aggregation.Workspace;
import io.sluice.search.hit.Hit;
import io.sluice.search.message.NodeResult;
import io.sluice.search.message.SearchBody;
import io.sluice.search.request.SearchRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSortField;
import org.apache.lucene.search.TopDocs;
import org.apache.lucene.search.TopFieldCollectorManager;
import org.apache.lucene.search.TopScoreDocCollectorManager;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.Bits;

/** Checks findings against plain Lucene, which visits every match and caches nothing. It knows the generator's searches. */
final class PlainAnswer {
    private final Schema schema;
    private final IndexSearcher searcher;
    private final SearchBody body;
    private final Query query;
    private final List<int[]> matches = new ArrayList<>();

    PlainAnswer(Schema schema, DirectoryReader reader, SearchBody body) throws IOException {
        this.schema = schema;
        this.body = body;
        this.searcher = new IndexSearcher(reader);
        searcher.setQueryCache(null);
        this.query = QueryCompiler.compile(schema, Json.parse(body.bytes()).path("query"), 0)
                .query();
        Weight weight = searcher.createWeight(searcher.rewrite(query), ScoreMode.COMPLETE_NO_SCORES, 1);
        for (LeafReaderContext segment : reader.leaves()) {
            IntStream.Builder docs = IntStream.builder();
            Scorer scorer = weight.scorer(segment);
            DocIdSetIterator each = scorer == null ? DocIdSetIterator.empty() : scorer.iterator();
            Bits live = segment.reader().getLiveDocs();
            while (each.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                if (live == null || live.get(each.docID())) docs.add(each.docID());
            }
            matches.add(docs.build().toArray());
        }
    }

    /** Returns the number of matches. */
    long check(NodeResult found) throws IOException {
        long total = matches.stream().mapToLong(docs -> docs.length).sum();
        if (found.matches().atLeast())
            assertThat(found.matches().total()).isBetween((long) body.request().countLimit(), total);
        else assertThat(found.matches().total()).isEqualTo(total);
        if (body.request().size() > 0) checkHits(found.matches().hits(), body.request());
        if (body.aggregations().isEmpty()) return total;
        JsonNode shown = render(found);
        for (Map.Entry<String, JsonNode> facet :
                Json.parse(body.bytes()).path("aggs").properties())
            checkFacet(facet.getValue(), shown.path(facet.getKey()));
        return total;
    }

    private void checkHits(List<Hit> hits, SearchRequest request) throws IOException {
        TopDocs top;
        if (request.sort().isEmpty()) {
            top = searcher.search(query, new TopScoreDocCollectorManager(request.window(), Integer.MAX_VALUE));
            assertThat(hits.stream().map(Hit::score))
                    .isEqualTo(
                            Arrays.stream(top.scoreDocs).map(doc -> doc.score).toList());
        } else {
            Sort sort = new Sort(request.sort().stream()
                    .map(key -> new SortedNumericSortField(key.field(), SortField.Type.LONG, key.descending()))
                    .toArray(SortField[]::new));
            top = searcher.search(query, new TopFieldCollectorManager(sort, request.window(), Integer.MAX_VALUE));
        }
        assertThat(hits.stream().map(Hit::doc))
                .isEqualTo(Arrays.stream(top.scoreDocs).map(doc -> doc.doc).toList());
    }

    private JsonNode render(NodeResult found) throws IOException {
        TallyBucket root = body.aggregations().newBucket(new Workspace(0));
        root.add(new Decoder(found.aggregations()));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (var json = Json.MAPPER.createGenerator(bytes)) {
            json.writeStartObject();
            root.renderChildren(new Output(json, List.of(schema), false, false, 0));
            json.writeEndObject();
        }
        return Json.parse(bytes.toByteArray());
    }

    private void checkFacet(JsonNode facet, JsonNode shown) throws IOException {
        String type = facet.fieldNames().next();
        String field = facet.path(type).path("field").asText();
        switch (type) {
            case "terms" ->
                checkTerms(terms(field), facet.path(type).path("size").asInt(10), shown);
            case "stats" -> checkStats(Arrays.stream(numbers(field)).summaryStatistics(), shown);
            case "range" -> checkRanges(numbers(field), shown);
            default -> throw new IllegalArgumentException("cannot check a facet of type " + type);
        }
    }

    private static void checkTerms(Map<String, Long> counts, int size, JsonNode shown) {
        List<Map.Entry<String, Long>> top = counts.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed().thenComparing(Map.Entry.comparingByKey()))
                .limit(size)
                .toList();
        assertThat(shown.path("buckets")
                        .valueStream()
                        .map(bucket -> Map.entry(
                                bucket.path("key").asText(),
                                bucket.path("doc_count").asLong())))
                .isEqualTo(top);
        top.forEach(entry -> counts.remove(entry.getKey()));
        assertThat(shown.path("sum_other_doc_count").asLong())
                .isEqualTo(counts.values().stream().mapToLong(Long::longValue).sum());
    }

    private static void checkStats(DoubleSummaryStatistics stats, JsonNode shown) {
        assertThat(shown.path("count").asLong()).isEqualTo(stats.getCount());
        if (stats.getCount() == 0) return;
        assertThat(shown.path("min").asDouble()).isEqualTo(stats.getMin());
        assertThat(shown.path("max").asDouble()).isEqualTo(stats.getMax());
        assertThat(shown.path("sum").asDouble()).isCloseTo(stats.getSum(), withinPercentage(1e-12));
    }

    private static void checkRanges(double[] numbers, JsonNode shown) {
        assertThat(shown.path("buckets")).isNotEmpty();
        for (JsonNode bucket : shown.path("buckets")) {
            double from = bucket.path("from").asDouble(Double.NEGATIVE_INFINITY);
            double to = bucket.path("to").asDouble(Double.POSITIVE_INFINITY);
            assertThat(bucket.path("doc_count").asLong())
                    .isEqualTo(Arrays.stream(numbers)
                            .filter(value -> from <= value && value < to)
                            .count());
        }
    }

    private Map<String, Long> terms(String field) throws IOException {
        Map<String, Long> counts = new HashMap<>();
        for (LeafReaderContext segment : searcher.getLeafContexts()) {
            SortedSetDocValues values = DocValues.getSortedSet(segment.reader(), field);
            long[] byOrdinal = new long[(int) values.getValueCount()];
            for (int doc : matches.get(segment.ord)) {
                for (int left = values.advanceExact(doc) ? values.docValueCount() : 0; left > 0; left--)
                    byOrdinal[(int) values.nextOrd()]++;
            }
            for (int ordinal = 0; ordinal < byOrdinal.length; ordinal++) {
                if (byOrdinal[ordinal] > 0)
                    counts.merge(values.lookupOrd(ordinal).utf8ToString(), byOrdinal[ordinal], Long::sum);
            }
        }
        return counts;
    }

    private double[] numbers(String name) throws IOException {
        var field = Objects.requireNonNull(schema.field(name));
        DoubleStream.Builder numbers = DoubleStream.builder();
        for (LeafReaderContext segment : searcher.getLeafContexts()) {
            SortedNumericDocValues values = DocValues.getSortedNumeric(segment.reader(), name);
            for (int doc : matches.get(segment.ord)) {
                for (int left = values.advanceExact(doc) ? values.docValueCount() : 0; left > 0; left--)
                    numbers.add(field.decode(values.nextValue()));
            }
        }
        return numbers.build().toArray();
    }
}
