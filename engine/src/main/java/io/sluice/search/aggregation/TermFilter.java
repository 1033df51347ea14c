package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.pattern.Regexps;
import io.sluice.search.syntax.Options;
import io.sluice.search.syntax.Scalars;
import java.math.BigInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.internal.hppc.BitMixer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;

/** The {@code include} or {@code exclude} of a terms aggregation: a list, a regular expression or a partition. */
@FunctionalInterface
interface TermFilter {
    /** OpenSearch's, so that both put a term in the same partition. */
    int PARTITION_SEED = 31;

    Predicate<Object> on(Column column);

    static TermFilter parse(JsonOptions options) {
        JsonNode include = options.get("include");
        JsonNode exclude = options.get("exclude");
        TermFilter included = include == null ? _ -> _ -> true : parse("include", include);
        if (exclude == null) return included;
        TermFilter excluded = parse("exclude", exclude);
        return column -> included.on(column).and(excluded.on(column).negate());
    }

    private static TermFilter parse(String name, JsonNode filter) {
        if (filter.isArray() && filter.valueStream().anyMatch(value -> value.isNull() || value.isContainerNode()))
            throw SluiceException.parsing("[" + name + "] may list only strings, numbers and booleans");
        if (filter.isArray())
            return column ->
                    filter.valueStream().flatMap(value -> keysOf(value, column)).collect(Collectors.toSet())::contains;
        return filter.isObject() ? partition(Options.of(name, filter)) : pattern(name, filter.asText());
    }

    /** A listed 19.9 stands for the float that 19.9 was indexed as, and for a {@code missing} value, which is not rounded. */
    private static Stream<Object> keysOf(JsonNode value, Column column) {
        Object key = column.keyOf(value);
        return column instanceof NumberColumn numbers && numbers.parseBound(value) != numbers.parse(value)
                ? Stream.of(key, Scalars.key(numbers.parseBound(value)))
                : Stream.of(key);
    }

    private static TermFilter partition(JsonOptions options) {
        int partitions = options.integer("num_partitions", 0, 1, Integer.MAX_VALUE);
        int partition = options.integer("partition", -1, 0, Integer.MAX_VALUE);
        options.finish();
        if (partition >= partitions)
            throw SluiceException.illegalArgument("[partition] must be less than [num_partitions]");
        return _ -> key -> Math.floorMod(hash(key), partitions) == partition;
    }

    private static long hash(Object key) {
        return switch (key) {
            case Long whole -> BitMixer.mix64(whole);
            case BigInteger large -> BitMixer.mix64(large.longValue());
            case Double fraction -> BitMixer.mix64(NumericUtils.doubleToSortableLong(fraction));
            default -> StringHelper.murmurhash3_x86_32(new BytesRef((String) key), PARTITION_SEED);
        };
    }

    private static TermFilter pattern(String name, String pattern) {
        CharacterRunAutomaton automaton;
        try {
            RegExp parsed = Regexps.parse(pattern, RegExp.ALL);
            automaton = new CharacterRunAutomaton(
                    Operations.determinize(parsed.toAutomaton(), Operations.DEFAULT_DETERMINIZE_WORK_LIMIT));
        } catch (IllegalArgumentException | TooComplexToDeterminizeException e) {
            throw SluiceException.illegalArgument("the [" + name + "] pattern is not usable: " + e.getMessage());
        }
        RequestWork.claim(automaton.ramBytesUsed());
        return column -> {
            if (column instanceof NumberTextColumn
                    || column instanceof ScriptTextColumn
                    || (column instanceof KeywordColumn keywords && !keywords.holdsAddresses()))
                return key -> automaton.run((String) key);
            throw SluiceException.illegalArgument(
                    "[" + name
                            + "] cannot support regular expression style include/exclude settings as they can only be applied to string fields. Use an array of values");
        };
    }
}
