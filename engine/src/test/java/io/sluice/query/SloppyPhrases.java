package io.sluice.query;

import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** What a phrase with slop means, by trying every way. It knows no analyzer and no graph. */
final class SloppyPhrases {
    private SloppyPhrases() {}

    /**
     * Whether each word of the phrase has its own word in the text, at most the slop after where one start would put it.
     *
     * @param phrase an empty word is a gap
     * @param fits takes a place in the phrase, and a word of the text
     */
    static boolean has(List<String> text, List<String> phrase, int slop, BiPredicate<Integer, String> fits) {
        record Try(List<String> text, List<String> phrase, int slop, BiPredicate<Integer, String> fits, BitSet taken) {
            boolean from(int start, int at) {
                if (at == phrase.size()) return true;
                if (phrase.get(at).isEmpty()) return from(start, at + 1);
                for (int place = Math.max(0, start + at); place <= start + at + slop && place < text.size(); place++) {
                    if (taken.get(place) || !fits.test(at, text.get(place))) continue;
                    taken.set(place);
                    if (from(start, at + 1)) return true;
                    taken.clear(place);
                }
                return false;
            }
        }
        return IntStream.range(-slop - phrase.size(), text.size())
                .anyMatch(start -> new Try(text, phrase, slop, fits, new BitSet()).from(start, 0));
    }

    static boolean has(List<String> text, List<String> phrase, int slop) {
        return has(text, phrase, slop, (at, word) -> word.equals(phrase.get(at)));
    }
}
