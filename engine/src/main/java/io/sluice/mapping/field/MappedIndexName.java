package io.sluice.mapping.field;

import com.fasterxml.jackson.core.JsonToken;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.source.Wildcards;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;

/** {@code _index}, for one query. It is in no document: a value matches them all if it names the index or an alias, and may have stars. */
public final class MappedIndexName extends MappedField {
    public static final String NAME = "_index";

    /** Under a second's work. */
    private static final long MAX_COMPARISONS = 5_000_000;

    private final Set<String> names;
    private long comparisons;

    public MappedIndexName(IndexRules rules, List<String> names) {
        super(new FieldSpec(
                NAME, NAME, new JsonOptions(Json.object(), NAME, SluiceException::mapping), rules, List.of()));
        this.names = new HashSet<>(names);
    }

    public Query matching(List<String> patterns) {
        return patterns.stream().anyMatch(this::isNamedBy) ? MatchAllDocsQuery.INSTANCE : MatchNoDocsQuery.INSTANCE;
    }

    private boolean isNamedBy(String pattern) {
        if (!Wildcards.isPattern(pattern)) return names.contains(pattern);
        comparisons += names.size();
        if (comparisons > MAX_COMPARISONS)
            throw SluiceException.illegalArgument(
                    "the query has too many wildcards on [_index] for an index with so many aliases");
        return names.stream().anyMatch(name -> Wildcards.matches(pattern, name));
    }

    @Override
    public Query termQuery(String value, LongSupplier nowMillis) {
        return matching(List.of(value));
    }

    @Override
    public Query termsQuery(List<String> values, LongSupplier nowMillis) {
        return matching(values);
    }

    @Override
    public Query rangeQuery(Bounds bounds, LongSupplier nowMillis) {
        throw new IllegalArgumentException(this + " does not support range queries");
    }

    @Override
    public Query existsQuery() {
        return MatchAllDocsQuery.INSTANCE;
    }

    @Override
    public DocValues docValues() {
        return DocValues.NONE;
    }

    @Override
    void indexValue(JsonToken token, String text, List<IndexableField> out) {
        throw new IllegalArgumentException(this + " takes no values");
    }
}
