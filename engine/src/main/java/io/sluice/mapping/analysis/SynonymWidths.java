package io.sluice.mapping.analysis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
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
    /** Some words that the list knows, and the words of each of their synonyms. */
    record Entry(List<String> words, List<List<String>> synonyms, boolean keepsItself) {
        List<List<String>> forms() {
            List<List<String>> forms = new ArrayList<>(synonyms);
            forms.add(words);
            return forms;
        }

        int width() {
            return widthOf(words.size() + synonyms.stream().mapToInt(List::size).sum());
        }

        /** If its forms have so many words in all. */
        int widthOf(int count) {
            return count == 1 + synonyms.size() ? 1 : Math.min(count, Character.MAX_VALUE);
        }
    }

    /** @param hashes of the words, sorted. A word with another's hash gets too high a bound, which only costs time */
    private record Table(int[] hashes, char[] widths, int widest, BitSet shared) {}

    private final SynonymMap rules;
    private volatile @Nullable Table table;

    SynonymWidths(SynonymMap rules) {
        this.rules = rules;
    }

    /** It is 0 if no rule has the word, and 1 if its rules have only single words. */
    int of(String word) {
        int slot = slotOf(word, table().hashes());
        return slot < 0 ? 0 : table().widths()[slot];
    }

    /** Whether it may be in several rules. */
    boolean isShared(String word) {
        int slot = slotOf(word, table().hashes());
        return slot >= 0 && table().shared().get(slot);
    }

    int widest() {
        return table().widest();
    }

    Stream<Entry> entries() {
        var entries = new IntsRefFSTEnum<BytesRef>(rules.fst);
        return Stream.generate(() -> next(entries)).takeWhile(Objects::nonNull);
    }

    private @Nullable Entry next(IntsRefFSTEnum<BytesRef> entries) {
        try {
            IntsRefFSTEnum.InputOutput<BytesRef> entry = entries.next();
            if (entry == null) return null;
            IntsRef letters = entry.input;
            return new Entry(
                    SynonymEntry.wordsOf(new String(letters.ints, letters.offset, letters.length)),
                    SynonymEntry.synonymsIn(entry.output, rules),
                    SynonymEntry.keepsItself(entry.output));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int slotOf(String word, int[] hashes) {
        return Arrays.binarySearch(hashes, word.hashCode());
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
        int[] hashes = entries()
                .flatMap(entry -> entry.forms().stream())
                .flatMap(List::stream)
                .mapToInt(String::hashCode)
                .distinct()
                .sorted()
                .toArray();
        char[] widths = new char[hashes.length];
        int widest = 0;
        int[] ruleHashes = new int[hashes.length];
        var shared = new BitSet();
        for (var entries = entries().iterator(); entries.hasNext(); ) {
            Entry entry = entries.next();
            int width = entry.width();
            widest = Math.max(widest, width);
            int rule = Set.copyOf(entry.forms()).hashCode();
            for (List<String> form : entry.forms()) {
                for (String word : form) {
                    int slot = slotOf(word, hashes);
                    if (widths[slot] > 0 && ruleHashes[slot] != rule) shared.set(slot);
                    ruleHashes[slot] = rule;
                    widths[slot] = (char) Math.max(widths[slot], width);
                }
            }
        }
        return new Table(hashes, widths, widest, shared);
    }
}
