package io.sluice.bench.shop;

import java.util.Locale;

/** The kinds of search that a relevance team sends. The heavy mix has equally many of each. */
public enum HeavyKind {
    DID_YOU_MEAN,
    COMPLETION,
    ID_FILTER,
    SCRIPT_SCORE,
    BOOL_PREFIX,
    HIGHLIGHTS,
    RANKED_CATEGORY,
    RESCORE,
    FUNCTION_SCORE,
    DISTANCE,
    MANY_FIELDS,
    COLLAPSE,
    WHOLE_PAGE,
    EDGE_NGRAMS,
    EXACT_FUZZY_OR_PREFIX,
    MANY_FACETS,
    FUZZY_DIS_MAX;

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean hasFuzzyWords() {
        return this == EXACT_FUZZY_OR_PREFIX || this == FUZZY_DIS_MAX;
    }

    /** Whether its answer depends on a shard's word counts, which include the outdated versions that no merge has dropped yet. */
    public boolean usesWordCounts() {
        return this != RANKED_CATEGORY && this != DISTANCE && this != COMPLETION;
    }
}
