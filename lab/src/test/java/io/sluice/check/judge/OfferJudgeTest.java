package io.sluice.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.OfferChange;
import io.sluice.check.history.Event.OfferSearch;
import io.sluice.check.history.HistoryFile;
import io.sluice.check.history.Offers.ColourCount;
import io.sluice.check.history.Offers.Offer;
import io.sluice.check.history.Offers.Shown;
import io.sluice.check.history.Offers.Wish;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants one error at a time in the file of a sound record. */
final class OfferJudgeTest {
    private static final Call CALL = new Call("node", 0, 1, 200, "");
    private static final Offer RED = new Offer("red", 30, 5);
    private static final Offer CHEAP_RED = new Offer("red", 10, 2);
    private static final Offer LAST_RED = new Offer("red", 10, 1);
    private static final Offer BLUE = new Offer("blue", 20, 9);

    private final Path file;

    OfferJudgeTest(@TempDir Path directory) {
        file = directory.resolve("record.jsonl");
    }

    /** Listing c has a red offer and one with enough stock, but none with both. The last change is after the checkpoint. */
    @BeforeEach
    void recordASoundSearch() throws IOException {
        try (HistoryFile history = new HistoryFile(file)) {
            history.add(new OfferChange(CALL, "shop", "a", 0, List.of(BLUE, RED)));
            history.add(new OfferChange(CALL, "shop", "c", 1, List.of(CHEAP_RED, BLUE)));
            history.add(new OfferChange(CALL, "shop", "b", 2, List.of(CHEAP_RED, LAST_RED)));
            history.add(new OfferChange(CALL, "shop", "c", 3, List.of(LAST_RED, BLUE)));
            history.add(new OfferChange(CALL, "shop", "a", 4, List.of(BLUE, CHEAP_RED)));
            history.add(new OfferSearch(
                    CALL,
                    "shop",
                    new Wish("red", 2, false),
                    3,
                    3,
                    2,
                    List.of(
                            new Shown("b", List.of(CHEAP_RED, LAST_RED), 10, Map.of(0, CHEAP_RED)),
                            new Shown("a", List.of(BLUE, RED), 20, Map.of(1, RED))),
                    Map.of("red", new ColourCount(3, 8, 2), "blue", new ColourCount(1, 9, 1))));
        }
    }

    @Test
    void aSoundRecordBreaksNoRule() throws IOException {
        Verdict verdict = verdict();
        assertThat(verdict.examples()).isEmpty();
        assertThat(verdict.toJson().at("/judged/exact_offers").asInt()).isOne();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            a change is missing       | "maxSeqNo":3                          | "maxSeqNo":4       | EXACT_OFFERS
            a change shows too soon   | "maxSeqNo":3                          | "maxSeqNo":2       | EXACT_OFFERS
            an offer is in the total  | "total":2                             | "total":3          | EXACT_OFFERS
            a listing is missing      | "othersToo":false                     | "othersToo":true   | EXACT_OFFERS
            a listing comes twice     | (."id":"b","source".*?}}},)           | $1$1               | EXACT_OFFERS
            hits are out of order     | (."id":"b","source".*?}}}),(.*?}}})   | $2,$1              | EXACT_OFFERS
            a source is old           | ("source".*?"stock"):2                | $1:3               | EXACT_OFFERS
            a sort value is old       | "lowestPrice":20                      | "lowestPrice":21   | EXACT_OFFERS
            an inner hit is old       | ("innerHits".*?"stock"):2             | $1:3               | EXACT_OFFERS
            an inner hit is misplaced | ("innerHits":.)"1"                    | $1"0"              | EXACT_OFFERS
            a facet has a dead offer  | "offers":3                            | "offers":4         | EXACT_OFFERS
            a facet sums an old stock | "stock":8                             | "stock":9          | EXACT_OFFERS
            offers count as listings  | "listings":2                          | "listings":3       | EXACT_OFFERS
            a refresh does not show   | "refreshedSeqNo":3                    | "refreshedSeqNo":4 | REFRESH_IS_VISIBLE
            a change is applied twice | "seqNo":4                             | "seqNo":5          | NO_UNEXPLAINED_SEQ_NO
            nobody sent the last one  | "maxSeqNo":3                          | "maxSeqNo":5       | NO_UNEXPLAINED_SEQ_NO
            a change is lost          | "seqNo":4                             | "seqNo":3          | ONE_WRITE_PER_SEQ_NO
            """)
    void aPlantedErrorIsCaught(String error, String pattern, String replacement, Rule rule) throws IOException {
        Files.writeString(file, Files.readString(file).replaceFirst(pattern, replacement));
        assertThat(verdict().broken()).as(error).contains(rule);
    }

    private Verdict verdict() throws IOException {
        return Judge.judge(HistoryFile.read(List.of(file)), Limits.of(Duration.ZERO, Duration.ofMinutes(1)));
    }
}
