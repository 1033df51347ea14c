package io.sluice.mapping.analysis;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.jspecify.annotations.Nullable;

/**
 * A custom analyzer taken apart, to show what each step makes of a text.
 *
 * @param charFilters each with those before it, and so makes the whole text one token
 * @param tokenizer with the character filters
 * @param filters each with all the steps before it
 */
public record Stages(List<Stage> charFilters, Stage tokenizer, List<Stage> filters) {
    public record Stage(String name, Analyzer analyzer) {}

    /** The names of a chain's steps, in order. */
    record Names(List<String> charFilters, String tokenizer, List<String> filters) {}

    /** Null for one that is built in. */
    public static @Nullable Stages of(Analyzer analyzer) {
        if (!(analyzer instanceof Chain.Built custom) || custom.names() == null) return null;
        Chain whole = custom.chain();
        Names names = custom.names();
        return new Stages(
                stages(
                        names.charFilters,
                        count -> new Chain(
                                whole.charFilters().subList(0, count),
                                KeywordTokenizer::new,
                                List.of(),
                                whole.traits())),
                new Stage(names.tokenizer, upTo(0, whole).toAnalyzer()),
                stages(names.filters, count -> upTo(count, whole)));
    }

    private static Chain upTo(int filters, Chain whole) {
        return new Chain(whole.charFilters(), whole.tokenizer(), whole.filters().subList(0, filters), whole.traits());
    }

    private static List<Stage> stages(List<String> names, IntFunction<Chain> firstSteps) {
        return IntStream.range(0, names.size())
                .mapToObj(
                        at -> new Stage(names.get(at), firstSteps.apply(at + 1).toAnalyzer()))
                .toList();
    }
}
