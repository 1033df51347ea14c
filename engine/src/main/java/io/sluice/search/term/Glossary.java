package io.sluice.search.term;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;

/** The terms of one search of one index. Each is found among the {@link KeptTerms} once, for all shards. Any thread may call it. */
public final class Glossary {
    /** @param hash the term's {@link Vocabulary#hash} */
    record Headword(Term term, Places places, long hash, boolean neverAmended) {}

    final @Nullable KeptTerms kept;
    private final @Nullable Seating seating;
    private final Map<Term, Headword> words = new ConcurrentHashMap<>();

    Glossary(@Nullable KeptTerms kept, @Nullable Seating seating) {
        this.kept = kept;
        this.seating = seating;
    }

    /** The identity is the same at each checkpoint of a shard. Two shards that share one only push out each other's dictionaries. */
    public Lexicon lexicon(IndexReader shard, int identity) {
        return new Lexicon(
                kept == null || seating == null
                        ? new ShardFields(shard, null, null)
                        : kept.fieldsOf(shard, identity, seating),
                identity,
                this);
    }

    Headword find(Term term) {
        Headword known = words.get(term);
        return known != null ? known : words.computeIfAbsent(term, this::open);
    }

    private Headword open(Term term) {
        return new Headword(
                term,
                kept == null || seating == null ? new Places() : kept.of(seating, term),
                Vocabulary.hash(term.bytes()),
                ShardTerm.isNeverAmended(term));
    }
}
