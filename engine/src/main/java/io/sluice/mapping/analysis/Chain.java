package io.sluice.mapping.analysis;

import java.io.Reader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.core.WhitespaceTokenizer;
import org.jspecify.annotations.Nullable;

/** The steps of a custom analyzer or normalizer. */
record Chain(
        List<UnaryOperator<Reader>> charFilters,
        Supplier<Tokenizer> tokenizer,
        List<Filter> filters,
        Set<Trait> traits) {
    static final Chain WHITESPACE = new Chain(List.of(), WhitespaceTokenizer::new, List.of(), Set.of());

    enum Kind {
        /** Works on characters, so it also applies to the part of a word in a prefix, wildcard or fuzzy query. */
        NORMALIZING,
        SYNONYMS,
        OTHER
    }

    /**
     * @param normalize what it does to a lone term, which must stay one term
     * @param onGraph stands in for a step that would mix the paths of a token graph; see {@link Untangled}
     */
    record Filter(
            Kind kind,
            UnaryOperator<TokenStream> wrap,
            UnaryOperator<TokenStream> normalize,
            @Nullable UnaryOperator<TokenStream> onGraph,
            Set<Trait> traits) {
        Filter(Kind kind, UnaryOperator<TokenStream> wrap, UnaryOperator<TokenStream> normalize) {
            this(kind, wrap, normalize, null, Set.of());
        }

        Filter onGraph(UnaryOperator<TokenStream> instead) {
            return new Filter(kind, wrap, normalize, instead, traits);
        }

        Filter forWholeWords() {
            return new Filter(Kind.OTHER, wrap, UnaryOperator.identity(), onGraph, traits);
        }

        Filter with(Trait trait) {
            return new Filter(
                    kind,
                    wrap,
                    normalize,
                    onGraph,
                    Stream.concat(traits.stream(), Stream.of(trait)).collect(Collectors.toSet()));
        }
    }

    Chain then(Filter filter) {
        Set<Trait> next = filter.traits();
        boolean branched = traits.contains(Trait.BRANCHES) || traits.contains(Trait.ADDS_SYNONYMS);
        boolean isSynonymGraph = filter.kind() == Kind.SYNONYMS && next.contains(Trait.BRANCHES);
        Set<Trait> all = new HashSet<>(traits);
        all.addAll(next);
        if ((branched && next.contains(Trait.DROPS))
                || (isSynonymGraph && (traits.contains(Trait.BRANCHES) || traits.contains(Trait.DROPS))))
            all.add(Trait.CUTS_BRANCHES);
        if (isSynonymGraph && traits.contains(Trait.SPLITS)) all.add(Trait.SPLITS_BEFORE_SYNONYMS);
        if ((next.contains(Trait.JOINS_WORDS) && traits.contains(Trait.ADDS_SYNONYMS))
                || (next.contains(Trait.JOINS_CJK) && traits.contains(Trait.CJK_SYNONYMS)))
            all.add(Trait.JOINS_SYNONYMS);
        // The graph of a split word is flat already.
        boolean renumbers = next.contains(Trait.SHIFTS_NODES)
                || next.contains(Trait.BRANCHES)
                || (next.contains(Trait.KEEPS_GRAPH) && traits.contains(Trait.ADDS_SYNONYMS));
        if (!isSynonymGraph && (filter.kind() == Kind.SYNONYMS || (branched && renumbers)))
            all.add(Trait.TANGLES_PATHS);
        return new Chain(
                charFilters,
                tokenizer,
                Stream.concat(filters.stream(), Stream.of(filter)).toList(),
                all);
    }

    /**
     * What the entries of a synonym rule go through. As in OpenSearch that is every step but {@code synonym}. An entry must come out as
     * one run of words, so no step keeps a word beside what it folds it to.
     *
     * @param corrected false for the steps of releases before 0.3.0: each as it is, and no {@code synonym_graph} either
     */
    Chain forSynonymRules(boolean corrected) {
        return new Chain(
                charFilters,
                tokenizer,
                filters.stream()
                        .filter(filter -> filter.kind() != Kind.SYNONYMS
                                || (corrected && filter.traits().contains(Trait.BRANCHES)))
                        .map(filter -> corrected && filter.kind() == Kind.NORMALIZING
                                ? new Filter(
                                        filter.kind(), filter.normalize(), filter.normalize(), null, filter.traits())
                                : filter)
                        .toList(),
                traits);
    }

    Chain withoutSynonyms() {
        return without(filter -> filter.kind() == Kind.SYNONYMS);
    }

    Chain withoutDecompounding() {
        return without(filter -> filter.traits().contains(Trait.DECOMPOUNDS));
    }

    Chain withoutJoining() {
        return without(filter ->
                filter.traits().contains(Trait.JOINS_WORDS) || filter.traits().contains(Trait.JOINS_CJK));
    }

    Chain withoutTruncation() {
        return without(filter -> filter.traits().contains(Trait.TRUNCATES));
    }

    private Chain without(Predicate<Filter> unwanted) {
        return new Chain(
                charFilters,
                tokenizer,
                filters.stream().filter(unwanted.negate()).toList(),
                traits);
    }

    Analyzer toAnalyzer() {
        return new Built(true, null);
    }

    Analyzer toAnalyzer(Stages.Names names) {
        return new Built(true, names);
    }

    final class Built extends Analyzer {
        private final boolean metered;
        private final Stages.@Nullable Names names;

        /** Made at its first use. Threads that race make one each. */
        private volatile @Nullable Analyzer untangled;

        /** Likewise. */
        private volatile @Nullable SynonymMarks synonymMarks;

        private Built(boolean metered, Stages.@Nullable Names names) {
            this.metered = metered;
            this.names = names;
        }

        Stages.@Nullable Names names() {
            return names;
        }

        boolean has(Trait trait) {
            return traits.contains(trait);
        }

        Chain chain() {
            return Chain.this;
        }

        @Nullable
        Analyzer untangled() {
            Chain steps = untangled == null ? Untangled.of(Chain.this) : null;
            if (steps != null) untangled = steps.toAnalyzer();
            return untangled;
        }

        SynonymMarks synonymMarks() {
            SynonymMarks known = synonymMarks;
            if (known == null) synonymMarks = known = new SynonymMarks(this);
            return known;
        }

        Analyzer unmetered() {
            return new Built(false, names);
        }

        @Override
        protected Reader initReader(String field, Reader text) {
            if (metered) {
                MeteredText reader = new MeteredText(text, AnalysisMeter.current());
                for (UnaryOperator<Reader> charFilter : charFilters) reader = reader.through(charFilter);
                return reader;
            }
            Reader reader = text;
            for (UnaryOperator<Reader> charFilter : charFilters) reader = charFilter.apply(reader);
            return reader;
        }

        @Override
        protected Reader initReaderForNormalization(String field, Reader text) {
            return initReader(field, text);
        }

        @Override
        protected TokenStreamComponents createComponents(String field) {
            if (metered) return MeteredTokens.of(Chain.this);
            Tokenizer source = tokenizer.get();
            TokenStream stream = source;
            for (Filter filter : filters) stream = filter.wrap().apply(stream);
            return new TokenStreamComponents(source, stream);
        }

        @Override
        protected TokenStream normalize(String field, TokenStream source) {
            if (metered && has(Trait.SHIFTS)) return MeteredTokens.normalizing(filters, source);
            TokenStream stream = source;
            for (Filter filter : filters) stream = filter.normalize().apply(stream);
            return stream;
        }
    }
}
