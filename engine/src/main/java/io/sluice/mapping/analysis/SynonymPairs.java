package io.sluice.mapping.analysis;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongConsumer;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.BytesRefHash;
import org.apache.lucene.util.CharsRef;
import org.apache.lucene.util.CharsRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;
import org.apache.lucene.util.fst.ByteSequenceOutputs;
import org.apache.lucene.util.fst.FST;
import org.apache.lucene.util.fst.FSTCompiler;
import org.apache.lucene.util.fst.Util;

/**
 * Collects pairs of an entry and its synonym, and makes the map that Lucene's filters read; {@link SynonymEntry} describes it. Lucene's
 * own builder keeps objects for each entry, sorts those, and shares the FST's suffixes, which takes twice as long.
 */
final class SynonymPairs {
    private static final int STEPS_BETWEEN_CLAIMS = 256;

    /** Beside its text: its slots in a table that is doubling, and its places in the arrays by which it is sorted. */
    private static final int BYTES_FOR_AN_ENTRY = 40;

    /** In an array that is being copied to a longer one. */
    private static final int BYTES_FOR_A_PAIR = 18;

    private final LongConsumer claim;
    private final BytesRefHash entries = new BytesRefHash();
    private final BytesRefBuilder utf8 = new BytesRefBuilder();
    private final BitSet keepsItself = new BitSet();

    /** The numbers of an entry and of its synonym, in turn. */
    private int[] pairs = new int[0];

    private int length;
    private int mostWords;
    private long textBytes;
    private long claimedBytes;

    /** @param claim is told of each further amount of memory before it is taken, and may throw */
    SynonymPairs(LongConsumer claim) {
        this.claim = claim;
    }

    private void claimBeside(long fstBytes) {
        long bytes =
                textBytes + (long) BYTES_FOR_AN_ENTRY * entries.size() + BYTES_FOR_A_PAIR * (length / 2L) + fstBytes;
        if (bytes <= claimedBytes) return;
        claim.accept(bytes - claimedBytes);
        claimedBytes = bytes;
    }

    void add(CharsRef input, CharsRef output, boolean keepInput) {
        if (length / 2 % STEPS_BETWEEN_CLAIMS == 0) claimBeside(0);
        pairs = ArrayUtil.grow(pairs, length + 2);
        int entry = numberOf(input);
        pairs[length++] = entry;
        pairs[length++] = numberOf(output);
        if (keepInput) keepsItself.set(entry);
    }

    private int numberOf(CharsRef entry) {
        utf8.copyChars(entry.chars, entry.offset, entry.length);
        int number = entries.add(utf8.get());
        if (number < 0) return -number - 1;
        textBytes += utf8.length();
        int words = 1;
        for (int i = 0; i < entry.length; i++)
            words += entry.chars[entry.offset + i] == SynonymMap.WORD_SEPARATOR ? 1 : 0;
        mostWords = Math.max(mostWords, words);
        return number;
    }

    /** Call it once. */
    SynonymMap build() throws IOException {
        int count = entries.size();
        // A counting sort by entry, which keeps each one's synonyms in the order of the rules.
        int[] starts = new int[count + 2];
        for (int i = 0; i < length; i += 2) starts[pairs[i] + 2]++;
        for (int i = 2; i < starts.length; i++) starts[i] += starts[i - 1];
        int[] synonyms = new int[length / 2];
        for (int i = 0; i < length; i += 2) synonyms[starts[pairs[i] + 1]++] = pairs[i + 1];

        FSTCompiler<BytesRef> compiler = new FSTCompiler.Builder<>(
                        FST.INPUT_TYPE.BYTE4, ByteSequenceOutputs.getSingleton())
                .suffixRAMLimitMB(0)
                .build();
        int[] lastListedFor = new int[count];
        Arrays.fill(lastListedFor, -1);
        BytesRef text = new BytesRef();
        CharsRefBuilder characters = new CharsRefBuilder();
        IntsRefBuilder letters = new IntsRefBuilder();
        // The order of UTF-8 is that of code points.
        int[] inOrder = entries.sort();
        for (int i = 0; i < count; i++) {
            if (i % STEPS_BETWEEN_CLAIMS == 0) claimBeside(compiler.fstSizeInBytes());
            int entry = inOrder[i];
            int end = starts[entry];
            for (int at = starts[entry]; at < starts[entry + 1]; at++) {
                if (lastListedFor[synonyms[at]] == entry) continue;
                lastListedFor[synonyms[at]] = entry;
                synonyms[end++] = synonyms[at];
            }
            if (end == starts[entry]) continue;
            characters.copyUTF8Bytes(entries.get(entry, text));
            compiler.add(
                    Util.toUTF32(characters.get(), letters),
                    encode(synonyms, starts[entry], end, keepsItself.get(entry)));
        }
        return new SynonymMap(FST.fromFSTReader(compiler.compile(), compiler.getFSTReader()), entries, mostWords);
    }

    private static BytesRef encode(int[] synonyms, int from, int to, boolean keepsItself) throws IOException {
        byte[] bytes = new byte[(Integer.BYTES + 1) * (to - from + 1)];
        ByteArrayDataOutput out = new ByteArrayDataOutput(bytes);
        out.writeVInt((to - from) << 1 | (keepsItself ? 0 : 1));
        for (int at = from; at < to; at++) out.writeVInt(synonyms[at]);
        return new BytesRef(bytes, 0, out.getPosition());
    }
}
