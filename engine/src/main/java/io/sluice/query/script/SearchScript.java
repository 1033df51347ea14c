package io.sluice.query.script;

import io.sluice.json.JsonSize;
import io.sluice.mapping.Schema;
import io.sluice.query.limit.RequestWork;
import io.sluice.script.Compiled;
import io.sluice.script.JsonValues;
import io.sluice.script.Purpose;
import io.sluice.script.Script;
import io.sluice.script.batch.Expression;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.index.LeafReader;
import org.jspecify.annotations.Nullable;

/** A script with its parameters, for one schema. Threads share it. */
public final class SearchScript {
    /** Parameters are held as a tree and as maps. */
    private static final int COPIES_OF_PARAMS = 2;

    private static final Pattern USE_OF_DOC =
            Pattern.compile("\\bdoc\\b(?:\\s*+(?:\\[|\\.(?:containsKey|get)\\()\\s*+['\"]([^'\"]++)['\"]\\s*+[\\])])?");
    private static final Pattern USE_OF_PARAMETER =
            Pattern.compile("\\bparams(?:(?:\\[|\\.\\w++\\()\\s*+['\"]([^'\"]++)['\"]|\\.(\\w++))");
    private static final Pattern BETWEEN_QUOTES = Pattern.compile("(?<=['\"])[^'\"]++(?=['\"])");

    final Compiled compiled;
    final Schema schema;
    final Map<String, Object> params;
    final long nowMillis;
    private final Script script;

    /** It reads the clock only if its results may differ from one search to the next, so that those are not kept. */
    public SearchScript(Script script, Purpose purpose, Schema schema, LongSupplier clock) {
        RequestWork.claim(COPIES_OF_PARAMS
                * JsonSize.of(script.params().getBytes(StandardCharsets.UTF_8)).treeBytes());
        this.script = script;
        this.compiled = script.compile(purpose);
        this.schema = schema;
        this.params = JsonValues.params(script, true);
        this.nowMillis = compiled.varies() ? clock.getAsLong() : 0;
    }

    public boolean usesScore() {
        return compiled.usesScore();
    }

    /** Whether it may read {@code params._source}. */
    public boolean usesSource() {
        return script.source().contains(SourceParams.NAME);
    }

    public boolean readsDocument() {
        return usesSource() || USE_OF_DOC.matcher(script.source()).find();
    }

    /** The mapped fields that it gives to {@code doc} by a name in its text. If it computes names, any that its texts or parameters spell. */
    public List<String> namedFields() {
        List<MatchResult> uses = USE_OF_DOC.matcher(script.source()).results().toList();
        Stream<String> names = uses.stream().allMatch(use -> use.group(1) != null)
                ? uses.stream().map(use -> use.group(1))
                : texts();
        return names.filter(name -> schema.field(name) != null).distinct().toList();
    }

    /** All that it could use as a value, which the name that it reads a parameter by is not. */
    private Stream<String> texts() {
        Matcher parameters = USE_OF_PARAMETER.matcher(script.source());
        Set<String> readByName = parameters
                .results()
                .map(use -> use.group(use.group(1) == null ? 2 : 1))
                .collect(Collectors.toSet());
        return Stream.of(
                        BETWEEN_QUOTES
                                .matcher(parameters.replaceAll(""))
                                .results()
                                .map(MatchResult::group),
                        params.keySet().stream().filter(name -> !readByName.contains(name)),
                        textsIn(params.values()))
                .flatMap(texts -> texts);
    }

    private static Stream<String> textsIn(@Nullable Object value) {
        return switch (value) {
            case String text -> Stream.of(text);
            case Map<?, ?> map -> Stream.concat(textsIn(map.keySet()), textsIn(map.values()));
            case Collection<?> values -> values.stream().flatMap(SearchScript::textsIn);
            case null, default -> Stream.empty();
        };
    }

    /** Null if it must run for one document at a time. */
    public @Nullable Expression inBatches() {
        return usesSource() ? null : compiled.inBatches(params, new SchemaNumbers(schema));
    }

    /** The listener is told of further memory, or of none, and throws to stop the script. */
    public SegmentScript open(LeafReader segment, LongConsumer listener) {
        return new SegmentScript(this, segment, listener);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SearchScript that && script.equals(that.script) && nowMillis == that.nowMillis;
    }

    @Override
    public int hashCode() {
        return script.hashCode();
    }

    @Override
    public String toString() {
        return script.source();
    }
}
