package io.sluice.search.suggest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.mapping.AnalyzeRequest;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedKeyword;
import io.sluice.mapping.field.MappedText;
import io.sluice.query.limit.RequestWork;
import io.sluice.search.suggest.Suggestion.Proposal;
import io.sluice.source.SourcePaths;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.Term;

/**
 * The terms of a made-up document, with their counts in a shard. It travels as a suggester, which likewise takes a text to a shard's
 * dictionary. Each shard makes one proposal, and that of the largest is kept.
 */
public final class TermVectors implements Suggester {
    /** Its type in a search's {@code suggest}, and the key of its result in the one option. */
    public static final String NAME = "term_vectors";

    private final JsonNode document;
    private final List<String> patterns;
    private final JsonNode analyzers;
    private final boolean termStatistics;
    private final boolean fieldStatistics;
    private final boolean positions;
    private final boolean offsets;

    TermVectors(JsonOptions options) {
        document = options.require("doc");
        if (!document.isObject()) throw options.invalid("doc", "must be an object");
        patterns = options.get("fields") == null ? List.of("*") : options.texts("fields");
        if (patterns.size() > MAX_SIZE) throw options.error("may name at most " + MAX_SIZE + " [fields]");
        analyzers = Objects.requireNonNullElseGet(options.get("per_field_analyzer"), Json::object);
        termStatistics = options.flag("term_statistics", false);
        fieldStatistics = options.flag("field_statistics", true);
        positions = options.flag("positions", true);
        offsets = options.flag("offsets", true);
        // No filter makes any.
        options.flag("payloads", true);
    }

    @Override
    public List<Suggestion> suggest(Basics basics, SuggestShard shard) throws IOException {
        ObjectNode answer = Json.object();
        ObjectNode byField = answer.putObject(NAME);
        List<MappedField> fields = patterns.stream()
                .flatMap(pattern -> shard.schema().fieldsMatching(pattern).stream())
                .filter(field -> field.indexed() && (field instanceof MappedText || field instanceof MappedKeyword))
                .distinct()
                .toList();
        for (MappedField field : fields) {
            Map<String, List<JsonNode>> tokens = tokensByTerm(field, shard);
            if (!tokens.isEmpty()) describe(field.name(), tokens, shard.reader(), byField.putObject(field.name()));
        }
        var proposal = new Proposal("", shard.reader().maxDoc(), 0, null, null, answer.toString());
        return List.of(new Suggestion("", 0, 0, Double.NEGATIVE_INFINITY, List.of(proposal)));
    }

    private Map<String, List<JsonNode>> tokensByTerm(MappedField field, SuggestShard shard) {
        RequestWork.checkIn();
        ObjectNode request = Json.object().put("field", field.name());
        SourcePaths.valuesAndNulls(document, shard.schema().sourcePaths(field))
                .filter(value -> field.indexedText(value) != null)
                .flatMap(value -> Stream.ofNullable(value.isNull() ? field.indexedText(value) : value.asText()))
                .forEach(request.putArray("text")::add);
        if (analyzers.has(field.name())) request.set("analyzer", analyzers.get(field.name()));
        return AnalyzeRequest.reportingTo(RequestWork.listener(), shard.schema(), request)
                .path("tokens")
                .valueStream()
                .collect(Collectors.groupingBy(
                        token -> token.path("token").asText(), TreeMap::new, Collectors.toList()));
    }

    private void describe(String field, Map<String, List<JsonNode>> tokens, IndexReader shard, ObjectNode out)
            throws IOException {
        if (fieldStatistics)
            out.putObject("field_statistics")
                    .put("sum_doc_freq", shard.getSumDocFreq(field))
                    .put("doc_count", shard.getDocCount(field))
                    .put("sum_ttf", shard.getSumTotalTermFreq(field));
        for (var uses : tokens.entrySet()) {
            ObjectNode shown = out.withObjectProperty("terms").putObject(uses.getKey());
            Term term = new Term(field, uses.getKey());
            int docs = termStatistics ? shard.docFreq(term) : 0;
            if (docs > 0) shown.put("doc_freq", docs).put("ttf", shard.totalTermFreq(term));
            shown.put("term_freq", uses.getValue().size());
            if (positions || offsets)
                uses.getValue()
                        .forEach(token -> shown.withArrayProperty("tokens").add(placeOf(token)));
        }
    }

    private ObjectNode placeOf(JsonNode token) {
        ObjectNode place = Json.object();
        if (positions) place.set("position", token.get("position"));
        if (offsets)
            place.<ObjectNode>set("start_offset", token.get("start_offset")).set("end_offset", token.get("end_offset"));
        return place;
    }

    @Override
    public Comparator<Proposal> order() {
        return Comparator.comparing(Proposal::text);
    }
}
