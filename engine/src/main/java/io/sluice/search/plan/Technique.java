package io.sluice.search.plan;

import java.util.Locale;

/**
 * A strategy or a cache, by the name that profiles, metrics and the switch {@value Techniques#OPTION} know it by. None changes an
 * answer. With all that are {@linkplain #isOptional optional} turned off, a search is plain Lucene.
 */
public sealed interface Technique {
    String name();

    /** Its bit in a set. Each enum has a range of its own, and no bit is stored or sent. */
    long bit();

    /** Such as {@code hits.match_list}. */
    default String label() {
        return (getClass().getSimpleName() + "." + name()).toLowerCase(Locale.ROOT);
    }

    /** False for what a search falls back on, which cannot be turned off. */
    default boolean isOptional() {
        return !name().equals("LUCENE");
    }

    /** How a shard's best hits are found. */
    enum Hits implements Technique {
        /** Lucene's scorers feed Lucene's collector, and skip what they can. */
        LUCENE,
        /** The same, but ranges are read from columns, and Lucene takes the documents outside them for deleted. */
        RANGE_MASK,
        /** The few matches are listed once, and then ranked. */
        MATCH_LIST,
        /** Matches are scanned and ranked, and once the page is full only those that can still enter it. */
        PRUNED_SCAN,
        /** All matches score alike, so the first are the best. */
        FIRST_MATCHES,
        /** Combinations of words are searched, the highest scoring first, until no other can enter the page. */
        TOP_SCORES,
        /** The points of the number that is sorted by are walked from the best value. */
        VALUE_WALK,
        /** The terms of the keyword that is sorted by are walked from the best. */
        KEYWORD_WALK;

        @Override
        public long bit() {
            return 1L << ordinal();
        }
    }

    /** How a shard's matches are counted. */
    enum Total implements Technique {
        /** A collector counts what Lucene's scorers match. */
        LUCENE,
        /** The search for the hits has counted them. */
        FROM_HITS,
        /** The aggregations have counted them. */
        FROM_FACETS,
        /** They are listed already. */
        MATCH_LIST,
        /** They are scanned up to the limit. */
        SCAN,
        /** All are counted as for aggregations: from a list or a scan, so that the count can be kept. */
        AS_FACETS;

        @Override
        public long bit() {
            return 1L << (12 + ordinal());
        }
    }

    /** How a shard's matches reach the aggregations. */
    enum Facets implements Technique {
        /** One document at a time, from Lucene's scorers. */
        LUCENE,
        /** In batches, from a short list of the matches. */
        MATCH_LIST,
        /** In batches, from a scan or a long list. Idle threads may help. */
        SCAN;

        @Override
        public long bit() {
            return 1L << (22 + ordinal());
        }
    }

    /** What stands in for Lucene's weights and collectors within the other strategies. */
    enum Query implements Technique {
        /** Terms, ranges and their combinations are matched in batches. */
        MATCHERS,
        /** Terms, phrases, nested objects and functions are scored in batches. */
        SCORERS,
        /** Plain terms are highlighted as the analyzer yields them, with no index of the text. */
        MARKERS,
        /** Ties are broken by a keyword's ordinals in each segment, and the segments merged. */
        TIES;

        @Override
        public long bit() {
            return 1L << (28 + ordinal());
        }
    }

    /** journal/what-each-cache-gains.md has what each saves. */
    enum Cache implements Technique {
        /** Parsed request bodies. They are parsed before any index is known, so only a request can turn this off. */
        BODIES,

        /** Whole answers of a node, for one checkpoint. */
        RESULTS,
        /** Where terms are in each segment. The next five are kept beside these, and are off with it. */
        TERMS,
        /** The decoded documents and impacts of much-read terms. */
        POSTINGS,
        /** Which of a term's decoded postings pass each frequent filter. */
        NOTES,
        /** A field's terms, for fuzzy words, suggesters, prefixes and lists of terms, and to rule terms out of segments. */
        VOCABULARIES,
        /** The documents of short prefixes, and of long lists of terms that come again. */
        UNIONS,
        /** The lengths of much-scored fields, from which postings get their impacts. */
        NORMS,
        /** Every match of recent searches that had few. This and the next, with {@link #COUNTS}, are the parts of kept answers. */
        LISTINGS,
        /** The first matches of those that had more, in some order. */
        PAGES,
        /** The documents that came near the page of a recent search by {@link Hits#TOP_SCORES}. */
        FINALISTS,
        /** The matches of frequent clauses that are left to Lucene. */
        FILTERS,
        /** Packed numbers. */
        COLUMNS,
        /** Packed keywords, with copies of numbers beside them. */
        ROWS,
        /** The buckets of recent aggregations, less those that are far from being shown. */
        COUNTS,
        FACET_TERMS;

        @Override
        public long bit() {
            return 1L << (36 + ordinal());
        }
    }
}
