package io.sluice.query.text;

/** How analyzed text is matched against one field or several. */
public enum MatchType {
    BEST_FIELDS,
    MOST_FIELDS,
    CROSS_FIELDS,
    PHRASE,
    PHRASE_PREFIX,
    BOOL_PREFIX;

    public boolean isPhrase() {
        return this == PHRASE || this == PHRASE_PREFIX;
    }

    /** How much of their scores the fields other than the best one add. */
    public float defaultTieBreaker() {
        return this == MOST_FIELDS || this == BOOL_PREFIX ? 1 : 0;
    }
}
