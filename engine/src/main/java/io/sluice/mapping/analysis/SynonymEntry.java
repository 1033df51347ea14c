package io.sluice.mapping.analysis;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.fst.FST;
import org.jspecify.annotations.Nullable;

/** The first words of some entries of a compiled list of synonyms. Lucene has no way to look one up but its filter. */
final class SynonymEntry {
    private static final String SEPARATOR = String.valueOf(SynonymMap.WORD_SEPARATOR);

    private final SynonymMap rules;
    private final FST.Arc<BytesRef> arc;
    private final BytesRef output;
    private final String words;

    /** With no words yet. */
    SynonymEntry(SynonymMap rules) {
        this(rules, rules.fst.getFirstArc(new FST.Arc<>()), rules.fst.outputs.getNoOutput(), "");
    }

    private SynonymEntry(SynonymMap rules, FST.Arc<BytesRef> arc, BytesRef output, String words) {
        this.rules = rules;
        this.arc = arc;
        this.output = output;
        this.words = words;
    }

    /** Null if no entry goes on so. */
    @Nullable
    SynonymEntry then(String word) throws IOException {
        FST.Arc<BytesRef> next = new FST.Arc<BytesRef>().copyFrom(arc);
        FST.BytesReader reader = rules.fst.getBytesReader();
        BytesRef sum = output;
        String added = words.isEmpty() ? word : SEPARATOR + word;
        for (int letter : added.codePoints().toArray()) {
            if (rules.fst.findTargetArc(letter, next, next, reader) == null) return null;
            sum = rules.fst.outputs.add(sum, next.output());
        }
        return new SynonymEntry(rules, next, sum, words + added);
    }

    String words() {
        return words;
    }

    boolean isWhole() {
        return arc.isFinal();
    }

    /** Whether a whole entry stays beside its synonyms. */
    boolean keepsItself() {
        return keepsItself(wholeOutput());
    }

    /** Given what the list's FST has for an entry. */
    static boolean keepsItself(BytesRef output) {
        return (encoded(output).readVInt() & 1) == 0;
    }

    /** The words of each synonym of a whole entry. */
    List<List<String>> synonyms() {
        return synonymsIn(wholeOutput(), rules);
    }

    /** Given what the list's FST has for an entry. */
    static List<List<String>> synonymsIn(BytesRef output, SynonymMap rules) {
        ByteArrayDataInput encoded = encoded(output);
        List<List<String>> synonyms = new ArrayList<>();
        for (int left = encoded.readVInt() >>> 1; left > 0; left--)
            synonyms.add(
                    wordsOf(rules.words.get(encoded.readVInt(), new BytesRef()).utf8ToString()));
        return synonyms;
    }

    static List<String> wordsOf(String entry) {
        return List.of(entry.split(SEPARATOR, -1));
    }

    private BytesRef wholeOutput() {
        return rules.fst.outputs.add(output, arc.nextFinalOutput());
    }

    /** Twice the number of synonyms, plus 1 if they replace the entry, and then the number of each in the list's words. */
    private static ByteArrayDataInput encoded(BytesRef bytes) {
        return new ByteArrayDataInput(bytes.bytes, bytes.offset, bytes.length);
    }
}
