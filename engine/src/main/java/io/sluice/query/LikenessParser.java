package io.sluice.query;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.json.JsonSize;
import io.sluice.mapping.analysis.AnalyzedWord;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedTerms;
import io.sluice.mapping.field.MappedText;
import io.sluice.query.clause.Queries;
import io.sluice.query.limit.QueryScope;
import io.sluice.query.limit.RequestWork;
import io.sluice.source.SourcePaths;
import io.sluice.source.Wildcards;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.RamUsageEstimator;
import org.jspecify.annotations.Nullable;

/** Reads a {@code more_like_this} query, whose liked documents have been replaced by their sources. */
final class LikenessParser {
    private final QueryScope scope;
    private final JsonOptions options;
    private final List<MappedTerms> fields;
    private final Set<String> stopWords;
    private final int minTermFreq;
    private final int minLength;
    private final int maxLength;

    /** What is liked, or unliked: the words of the texts, and those of the documents by field. */
    private record Examples(
            Map<String, Integer> texts, Map<String, Map<String, Integer>> documents, List<String> ids) {}

    LikenessParser(QueryScope scope, JsonOptions options) {
        this.scope = scope;
        this.options = options;
        this.fields = fields(scope, options);
        this.stopWords = new HashSet<>(options.texts("stop_words"));
        this.minTermFreq = options.integer("min_term_freq", 2, 0, Integer.MAX_VALUE);
        this.minLength = options.integer("min_word_length", 0, 0, Integer.MAX_VALUE);
        int longest = options.integer("max_word_length", 0, 0, Integer.MAX_VALUE);
        this.maxLength = longest == 0 ? Integer.MAX_VALUE : longest;
    }

    private static List<MappedTerms> fields(QueryScope scope, JsonOptions options) {
        List<String> named = options.texts("fields");
        if (named.isEmpty() && options.get("fields") != null) throw options.invalid("fields", "must not be empty");
        boolean strict = options.flag("fail_on_unsupported_field", true);
        Set<MappedTerms> fields = new LinkedHashSet<>();
        for (String name : named.isEmpty() ? scope.schema().rules().defaultFields() : named) {
            scope.countClause();
            for (MappedField field : scope.schema().fieldsMatching(name)) {
                if (field instanceof MappedTerms terms) fields.add(terms);
                else if (strict && !name.contains("*"))
                    throw QueryScope.failure("more_like_this only supports text/keyword fields: [" + name + "]");
            }
        }
        return List.copyOf(fields);
    }

    Query query() {
        var rules = new LikenessQuery.Rules(
                options.integer("max_query_terms", 25, 1, IndexSearcher.getMaxClauseCount()),
                options.integer("min_doc_freq", 5, 0, Integer.MAX_VALUE),
                options.integer("max_doc_freq", Integer.MAX_VALUE, 0, Integer.MAX_VALUE),
                Queries.factor(options, "boost_terms", 0));
        String requirement = options.text("minimum_should_match", "30%");
        if (options.list("like").isEmpty()) throw options.error("requires [like]");
        Examples liked = examples("like");
        Examples unliked = examples("unlike");
        List<LikenessQuery.Bag> ofDocuments = new ArrayList<>();
        liked.documents().forEach((field, counts) -> ofDocuments.add(bag(List.of(field), counts, unliked, rules)));
        LikenessQuery.Bag ofTexts = bag(fields.stream().map(MappedField::name).toList(), liked.texts(), unliked, rules);
        Query alike = Queries.any(List.of(
                new LikenessQuery(ofDocuments, rules, requirement),
                new LikenessQuery(List.of(ofTexts), rules, requirement)));
        if (options.flag("include", false) || liked.ids().isEmpty()) return alike;
        Query themselves = Objects.requireNonNull(scope.field("_id")).termsQuery(liked.ids(), scope::now);
        return new BooleanQuery.Builder()
                .add(alike, Occur.MUST)
                .add(themselves, Occur.MUST_NOT)
                .build();
    }

    private LikenessQuery.Bag bag(
            List<String> names, Map<String, Integer> counts, Examples unliked, LikenessQuery.Rules rules) {
        counts.values().removeIf(count -> count < minTermFreq);
        // As in OpenSearch, a text belongs to the first field.
        if (!names.isEmpty() && names.getFirst().equals(fields.getFirst().name()))
            counts.keySet().removeAll(unliked.texts().keySet());
        if (!names.isEmpty())
            counts.keySet()
                    .removeAll(unliked.documents()
                            .getOrDefault(names.getFirst(), Map.of())
                            .keySet());
        for (int i = Math.min(counts.size(), rules.maxTerms()); i > 0; i--) scope.countClause();
        RequestWork.claim(RamUsageEstimator.sizeOfMap(counts));
        return new LikenessQuery.Bag(names, counts);
    }

    private Examples examples(String option) {
        String analyzer = options.text("analyzer");
        var examples = new Examples(new HashMap<>(), new LinkedHashMap<>(), new ArrayList<>());
        for (JsonNode example : options.list(option)) {
            if (example.isContainerNode()) addDocument(QueryScope.options(example, "more_like_this"), examples);
            else if (!fields.isEmpty())
                count(
                        analyzer == null ? fields.getFirst().searchAnalyzer(false) : scope.analyzer(analyzer),
                        example.asText(),
                        examples.texts());
        }
        return examples;
    }

    private void addDocument(JsonOptions item, Examples examples) {
        JsonNode given = item.get("doc");
        if (given == null) throw item.error("needs a [doc]. Only a search may name a document by its [_id] alone");
        JsonNode source = given.isTextual() ? parsed(given.asText().getBytes(StandardCharsets.UTF_8)) : given;
        String id = item.text("_id");
        if (id != null) examples.ids().add(id);
        item.text("_index");
        item.text("routing");
        List<String> only = item.texts("fields");
        item.finish();
        for (MappedTerms field : fields) {
            if (!only.isEmpty() && !Wildcards.matchesAny(only, field.name())) continue;
            Analyzer analyzer = field instanceof MappedText text ? text.analyzer() : field.searchAnalyzer(false);
            SourcePaths.valuesAndNulls(source, scope.schema().sourcePaths(field))
                    .flatMap(value -> Stream.ofNullable(field.indexedText(value)))
                    .forEach(text -> count(
                            analyzer, text, examples.documents().computeIfAbsent(field.name(), _ -> new HashMap<>())));
        }
    }

    private static JsonNode parsed(byte[] source) {
        RequestWork.claim(JsonSize.of(source).treeBytes());
        return Json.parse(source);
    }

    private void count(@Nullable Analyzer analyzer, String text, Map<String, Integer> counts) {
        for (AnalyzedWord word : AnalyzedWord.of(analyzer, text, scope.meter())) {
            int length = word.text().length();
            if (length >= minLength && length <= maxLength && !stopWords.contains(word.text()))
                counts.merge(word.text(), 1, Integer::sum);
        }
    }
}
