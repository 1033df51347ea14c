package io.sluice.mapping.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.CharsRef;
import org.apache.lucene.util.CharsRefBuilder;
import org.apache.lucene.util.fst.IntsRefFSTEnum;
import org.junit.jupiter.api.Test;

final class SynonymPairsTest {
    @Test
    void theMapIsTheOneThatLucenesBuilderMakes() throws IOException {
        // The last two are in another order as UTF-16 than as code points.
        List<String> letters = List.of("a", "b", "é", "\uff5e", "\ud83d\ude00");
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            Supplier<String> word = () -> letters.get(random.nextInt(5))
                    + letters.get(random.nextInt(5)).repeat(random.nextInt(2));
            Supplier<CharsRef> entry = () -> SynonymMap.Builder.join(
                    Stream.generate(word).limit(1 + random.nextInt(3)).toArray(String[]::new), new CharsRefBuilder());
            SynonymMap.Builder expected = new SynonymMap.Builder(true);
            SynonymPairs pairs = new SynonymPairs(_ -> {});
            for (int left = seed * 3; left > 0; left--) {
                CharsRef input = entry.get();
                CharsRef output = entry.get();
                boolean keepsInput = random.nextInt(4) == 0;
                expected.add(input, output, keepsInput);
                pairs.add(input, output, keepsInput);
            }
            assertThat(listing(pairs.build())).as("seed %s", seed).isEqualTo(listing(expected.build()));
        }
    }

    private static List<String> listing(SynonymMap map) throws IOException {
        List<String> lines = new ArrayList<>(List.of("context " + map.maxHorizontalContext));
        if (map.fst == null) return lines;
        var entries = new IntsRefFSTEnum<BytesRef>(map.fst);
        for (IntsRefFSTEnum.InputOutput<BytesRef> entry; (entry = entries.next()) != null; )
            lines.add(entry.input + " " + (entry.output.bytes[entry.output.offset] & 1)
                    + SynonymEntry.synonymsIn(entry.output, map));
        return lines;
    }
}
