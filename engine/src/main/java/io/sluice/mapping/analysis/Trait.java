package io.sluice.mapping.analysis;

import org.apache.lucene.analysis.Analyzer;

/** What the users of an analyzer must know about its steps. */
public enum Trait {
    /** A token's offsets can take in the text's tags. */
    STRIPS_HTML,
    /** It can refuse a text; see {@link MeteredPattern}. */
    METERED,
    /** Its tokens overlap so much that a query must not follow every path through them. */
    SHINGLED,
    /** It can make more tokens, or longer ones, than a text has characters; see {@link AnalysisMeter}. */
    MULTIPLIES,
    /** It holds all the tokens of one position at once. */
    KEEPS_POSITION,
    /** It holds the tokens and the empty positions that it has read, until every path through them has met again. */
    KEEPS_GRAPH,
    /** It can make paths of different lengths through a text. */
    BRANCHES,
    /** It puts a compound's parts beside it. */
    DECOMPOUNDS,
    /** It has {@code word_delimiter_graph}. */
    SPLITS,
    /** It {@link #SPLITS} words ahead of {@code synonym_graph}, which cannot read their parts without a {@link WholeGraph}. */
    SPLITS_BEFORE_SYNONYMS,
    /** It has {@code synonym} or {@code synonym_graph}. */
    ADDS_SYNONYMS,
    /** It names a set of synonyms, which may change at any time. So it must index nothing. */
    UPDATEABLE,
    /** It has a {@link DroppingFilter}, a {@link ShortWordsFilter} or a {@link DuplicatesFilter}. */
    DROPS,
    /** It {@link #DROPS} words after it {@link #BRANCHES} or {@link #ADDS_SYNONYMS}, or has {@code synonym_graph} after dropping or branching; see {@link WholeGraph}. */
    CUTS_BRANCHES,
    /** It renumbers the positions of a token graph, which leaves no paths to mend. */
    SHIFTS_NODES,
    /** Its positions are not those of the paths through a text, even in a {@link WholeGraph}. */
    TANGLES_PATHS,
    /** It replaces words by shingles. */
    JOINS_WORDS,
    /** It replaces CJK characters by their pairs. */
    JOINS_CJK,
    /** It may change two letters together otherwise than each by itself; see {@link LettersApart}. */
    JOINS_LETTERS,
    /** It may remove or replace whole parts of a value, which it would not know in their pieces; see {@link LettersApart}. */
    REMOVES_TEXT,
    /** A rule of its synonyms has CJK characters. */
    CJK_SYNONYMS,
    /** It joins synonyms to their neighbours, and to each other; see {@link SpelledForms}. */
    JOINS_SYNONYMS,
    /** It may move the rest of a token for each character that it changes. */
    SHIFTS,
    /** It takes microseconds for each character. */
    TRANSLITERATES,
    /** It cuts off the end of a long token. */
    TRUNCATES,
    /** It remembers every token that it lets through. */
    KEEPS_TOKENS;

    public boolean isOf(Analyzer analyzer) {
        return analyzer instanceof Chain.Built custom && custom.has(this);
    }
}
