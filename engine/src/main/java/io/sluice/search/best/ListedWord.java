package io.sluice.search.best;

import io.sluice.query.clause.CombinedWordQuery;
import io.sluice.query.nested.NestedQuery;
import io.sluice.search.match.Condition;
import io.sluice.search.match.Conditions;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/** A word of a formula that is scored for lists of documents, with no scorer of Lucene's for most of them. */
sealed interface ListedWord permits TermWord, SynonymWord, CombinedWord, PhraseWord, ConstantWord, NestedWord {
    /** Whether each of its words is one. */
    static boolean takes(Formula formula, Conditions shard) throws IOException {
        for (Formula.Word word : formula.words()) {
            boolean taken = switch (word.query()) {
                case TermQuery _ -> true;
                case SynonymQuery synonyms -> SynonymWord.takes(synonyms);
                case PhraseQuery phrase -> PhraseWord.takes(phrase);
                case CombinedWordQuery combined -> CombinedWord.takes(combined);
                // By itself it has nothing to skip by.
                default -> formula.words().size() > 1 && ConstantWord.takes(word.query(), shard);
            };
            if (!taken) return false;
        }
        return true;
    }

    static ListedWord of(Formula.Word word, Conditions shard) throws IOException {
        return switch (word.query()) {
            case TermQuery term ->
                new TermWord(term, word.boost(), shard.searcher().getSimilarity(), shard.termStates());
            case SynonymQuery synonyms -> new SynonymWord(synonyms, word.boost(), shard);
            case PhraseQuery phrase -> new PhraseWord(phrase, word.boost(), shard);
            case CombinedWordQuery combined -> new CombinedWord(combined, word.boost(), shard);
            case NestedQuery nested -> new NestedWord(nested, word.boost(), shard);
            default -> new ConstantWord(shard.of(word.query()), word.boost());
        };
    }

    /** No document scores higher for it. */
    float most() throws IOException;

    /** If false, no document of the segment has it. Opening it there needs this to be true. */
    boolean isIn(LeafReaderContext segment) throws IOException;

    /** If true, none of these ascending documents has it. It looks only if that costs far less than scoring them. */
    default boolean surelyLacks(LeafReaderContext segment, int[] docs, int size) throws IOException {
        return false;
    }

    ShardWord.Cursor open(LeafReaderContext segment, PostingsBatch postingsBatch) throws IOException;

    /** If its scores are costly, this gives for much less what each is at most, or {@link Formula#ABSENT} if it is surely that. */
    default ShardWord.@Nullable Cursor openBounds(LeafReaderContext segment, PostingsBatch postingsBatch)
            throws IOException {
        return null;
    }

    /** Its documents, of which only those that score so much are of interest. If that is above zero, some document must have it. */
    Condition reaching(float least) throws IOException;

    /** The same, with any other documents that would be costly to tell from those. */
    default Condition around(float least) throws IOException {
        return reaching(least);
    }

    /** Whether those may be opened again and again. */
    default boolean opensCheaply() {
        return true;
    }
}
