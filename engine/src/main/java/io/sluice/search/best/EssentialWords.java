package io.sluice.search.best;

import io.sluice.search.match.Condition;
import io.sluice.search.match.MatchList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/**
 * Finds the words of a formula without any of which a document scores little, as MaxScore does for a sum. A relevance team's query has
 * one word in a title, in a description and again in a bonus. Taken a clause at a time, each could be made up for by the others.
 */
final class EssentialWords {
    /** It works the formula out once for each. */
    private static final int MOST_WORDS = 40;

    /**
     * @param having the documents with an essential word, and perhaps others
     * @param postings about how many those are in the shard's largest segment
     * @param mostOfOthers no other document scores more
     */
    record Split(Condition having, long postings, float mostOfOthers) {}

    private record Word(int place, Condition condition, long postings) {}

    private final List<ListedWord> words;
    private final List<Word> commonestFirst = new ArrayList<>();

    private EssentialWords(List<ListedWord> words) {
        this.words = words;
    }

    /** Null unless they are few, and each has a condition that may be opened often. */
    static @Nullable EssentialWords of(List<ListedWord> words, LeafReaderContext largest) throws IOException {
        if (words.size() < 2 || words.size() > MOST_WORDS) return null;
        EssentialWords made = new EssentialWords(words);
        for (int i = 0; i < words.size(); i++) {
            if (!words.get(i).opensCheaply()) return null;
            if (words.get(i).most() == Formula.ABSENT) continue;
            Condition condition = words.get(i).around(0);
            made.commonestFirst.add(new Word(i, condition, MatchList.bound(condition, largest)));
        }
        made.commonestFirst.sort(Comparator.comparingLong(Word::postings).reversed());
        return made;
    }

    /** It leaves out as many of the commonest words as together score less than that. */
    Split below(Formula.Node root, float least) throws IOException {
        float[][] scores = new float[words.size()][];
        for (int i = 0; i < scores.length; i++) scores[i] = new float[] {Formula.ABSENT};
        Formula.Sheet sheet = new Formula.Sheet();
        List<Condition> essential = new ArrayList<>();
        long postings = 0;
        float mostOfOthers = 0;
        for (Word word : commonestFirst) {
            scores[word.place][0] = words.get(word.place).most();
            float most = root.score(scores, 1, sheet)[0] * ScorePasses.SLACK;
            if (most < least) {
                mostOfOthers = Math.max(0, most);
                continue;
            }
            scores[word.place][0] = Formula.ABSENT;
            if (word.condition instanceof Condition.Any any) essential.addAll(any.members());
            else essential.add(word.condition);
            postings += word.postings;
        }
        return new Split(new Condition.Any(essential), postings, mostOfOthers);
    }
}
