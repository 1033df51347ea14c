package io.sluice.mapping.analysis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.fst.IntsRefFSTEnum;
import org.jspecify.annotations.Nullable;

/**
 * For each word of a list of synonyms, an upper bound on the positions that a match with that word takes in an index. Only phrases on a
 * field that is indexed with the list need it, so it is computed at the first of those. Any thread may call it.
 */
final class SynonymWidths {
    /** Words are kept by their hash. One that shares a slot gets too high a bound, which only costs time. */
    private static final int SLOTS_FOR_A_SYNONYM = 16;

    private static final int MAX_SLOTS = 1 << 20;

    private record Table(char[] widths, int widest, BitSet shared) {}

    private final SynonymMap rules;
    private final int slots;
    private volatile @Nullable Table table;

    SynonymWidths(SynonymMap rules) {
        this.rules = rules;
        this.slots = Math.clamp((long) SLOTS_FOR_A_SYNONYM * rules.words.size(), 1, MAX_SLOTS);
    }

    /** It is 0 if no rule has the word, and 1 if its rules have only single words. */
    int of(String word) {
        return table().widths()[slotOf(word)];
    }

    /** Whether it may be in several rules. */
    boolean isShared(String word) {
        return table().shared().get(slotOf(word));
    }

    int widest() {
        return table().widest();
    }

    private int slotOf(String word) {
        return Math.floorMod(word.hashCode(), slots);
    }

    private Table table() {
        Table known = table;
        if (known != null) return known;
        synchronized (this) {
            known = table;
            if (known == null) table = known = compute();
            return known;
        }
    }

    private Table compute() {
        char[] widths = new char[slots];
        int widest = 0;
        int[] ruleHashes = new int[slots];
        var shared = new BitSet();
        try {
            var entries = new IntsRefFSTEnum<BytesRef>(rules.fst);
            for (IntsRefFSTEnum.InputOutput<BytesRef> entry; (entry = entries.next()) != null; ) {
                IntsRef letters = entry.input;
                List<List<String>> forms = new ArrayList<>(SynonymEntry.synonymsIn(entry.output, rules));
                forms.add(SynonymEntry.wordsOf(new String(letters.ints, letters.offset, letters.length)));
                int words = forms.stream().mapToInt(List::size).sum();
                char width = (char) (words == forms.size() ? 1 : Math.min(words, Character.MAX_VALUE));
                widest = Math.max(widest, width);
                int rule = Set.copyOf(forms).hashCode();
                for (List<String> form : forms) {
                    for (String word : form) {
                        int slot = slotOf(word);
                        if (widths[slot] > 0 && ruleHashes[slot] != rule) shared.set(slot);
                        ruleHashes[slot] = rule;
                        widths[slot] = (char) Math.max(widths[slot], width);
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Table(widths, widest, shared);
    }
}
