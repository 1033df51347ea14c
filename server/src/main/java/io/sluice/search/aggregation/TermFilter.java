package io.sluice.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.query.Automatons;
import io.sluice.search.syntax.Options;
import java.math.BigInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.lucene.internal.hppc.BitMixer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.NumericUtils;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import org.jspecify.annotations.Nullable;

/** The {@code include} or {@code exclude} of a terms aggregation: a list, a regular expression or a partition. */
@FunctionalInterface
interface TermFilter {
    int MAX_PATTERN_LENGTH = 1_000;

    /** Lucene's parser calls itself at each one. */
    int MAX_GROUPS = 256;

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
            return column -> filter.valueStream().map(column::keyOf).collect(Collectors.toSet())::contains;
        return filter.isObject() ? partition(Options.of(name, filter)) : pattern(name, filter.asText());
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

    /** Lucene copies a repeated part before any of its own limits applies, so nested counts could fill the heap. */
    private static double unrolledLength(@Nullable RegExp part) {
        if (part == null) return 0;
        double once =
                Math.max(part.s == null ? 1 : part.s.length(), unrolledLength(part.exp1) + unrolledLength(part.exp2));
        boolean counted = part.kind == RegExp.Kind.REGEXP_REPEAT_MIN || part.kind == RegExp.Kind.REGEXP_REPEAT_MINMAX;
        return counted ? once * Math.max(1, Math.max(part.min + 1.0, part.max)) : once;
    }

    private static TermFilter pattern(String name, String pattern) {
        if (pattern.length() > MAX_PATTERN_LENGTH)
            throw SluiceException.illegalArgument(
                    "the [" + name + "] pattern is longer than " + MAX_PATTERN_LENGTH + " characters");
        if (pattern.chars().filter(character -> character == '(').count() > MAX_GROUPS)
            throw SluiceException.illegalArgument(
                    "the [" + name + "] pattern opens more than " + MAX_GROUPS + " parentheses");
        CharacterRunAutomaton automaton;
        try {
            RegExp parsed = new RegExp(pattern);
            if (unrolledLength(parsed) > MAX_PATTERN_LENGTH) {
                throw new IllegalArgumentException(
                        "with its repetitions written out it is longer than " + MAX_PATTERN_LENGTH + " characters");
            }
            automaton = new CharacterRunAutomaton(
                    Operations.determinize(parsed.toAutomaton(), Operations.DEFAULT_DETERMINIZE_WORK_LIMIT));
        } catch (IllegalArgumentException | TooComplexToDeterminizeException e) {
            throw SluiceException.illegalArgument("the [" + name + "] pattern is not usable: " + e.getMessage());
        }
        Automatons.count(automaton.ramBytesUsed());
        return column -> {
            if (column instanceof KeywordColumn keywords && !keywords.holdsAddresses())
                return key -> automaton.run((String) key);
            throw SluiceException.illegalArgument(
                    "[" + name
                            + "] cannot support regular expression style include/exclude settings as they can only be applied to string fields. Use an array of values");
        };
    }
}
