package io.sluice.search.highlight;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.search.request.Highlight;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.search.uhighlight.Passage;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class FragmentsTest {
    /** Reading the text again for each fragment would take minutes. */
    @Test
    @Timeout(60)
    void aLongTextIsReadOnceAndCanBeStoppedAtEachSentence() {
        String sentence = "Wipe the oak with a dry cloth once a month. ";
        int count = 22_000;
        Passage value = new Passage();
        value.setStartOffset(0);
        value.setEndOffset(count * sentence.length());
        for (int at = sentence.indexOf("oak"); at < value.getEndOffset(); at += sentence.length())
            value.addMatch(at, at + 3, new BytesRef("oak"), count);
        var options = new Highlight("t", null, "[", "]", 100, 1, 0, false, false, true, List.of(), false);
        var checks = new AtomicInteger();
        assertThat(new Fragments(sentence.repeat(count), options, false, false, checks::incrementAndGet)
                        .of(new Passage[] {value}))
                .containsExactly(sentence.replace("oak", "[oak]").repeat(2).trim());
        assertThat(checks).hasValueGreaterThanOrEqualTo(count);
    }
}
