package io.sluice.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.check.history.Event.Call;
import io.sluice.check.history.Event.VectorChange;
import io.sluice.check.history.Event.VectorSearch;
import io.sluice.check.history.Event.VectorSearch.Near;
import io.sluice.check.history.HistoryFile;
import io.sluice.check.history.Photo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants one error at a time in the file of a sound record. */
final class VectorJudgeTest {
    private static final Call CALL = new Call("node", 0, 1, 200, "");

    private final Path file;

    VectorJudgeTest(@TempDir Path directory) {
        file = directory.resolve("record.jsonl");
    }

    private static Photo photo(int number, int place, int price) {
        return new Photo(number, List.of(place, 0, 0, 0, 0, 0, 0, 0), price);
    }

    /** Of four photos, one has been deleted and one made too dear. The last change is after the checkpoint. */
    @BeforeEach
    void recordASoundSearch() throws IOException {
        try (HistoryFile history = new HistoryFile(file)) {
            history.add(new VectorChange(CALL, "shop", 4, 4, 0, photo(0, 1, 10)));
            history.add(new VectorChange(CALL, "shop", 5, 5, 1, null));
            history.add(new VectorChange(CALL, "shop", 6, 6, 2, photo(2, 2, 60)));
            history.add(new VectorChange(CALL, "shop", 7, 7, 3, photo(3, 3, 20)));
            history.add(new VectorChange(CALL, "shop", 8, 8, 0, null));
            history.add(new VectorSearch(
                    CALL,
                    "shop",
                    4,
                    new VectorSearch.Wish(photo(0, 0, 0).vector(), 3, 4, 50, false),
                    7,
                    7,
                    List.of(new Near(0, photo(0, 1, 10), 0.5), new Near(3, photo(3, 3, 20), 0.1))));
        }
    }

    @Test
    void aSoundRecordBreaksNoRule() throws IOException {
        Verdict verdict = verdict();
        assertThat(verdict.examples()).isEmpty();
        assertThat(verdict.toJson().at("/judged/true_neighbours").asInt()).isOne();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            a hit is deleted            | "maxSeqNo":7                      | "maxSeqNo":8       | TRUE_NEIGHBOURS
            a change shows too soon     | "maxSeqNo":7                      | "maxSeqNo":6       | TRUE_NEIGHBOURS
            a hit is outside its filter | "priceBelow":50                   | "priceBelow":20    | TRUE_NEIGHBOURS
            a page is short             | "priceBelow":50                   | "priceBelow":61    | TRUE_NEIGHBOURS
            a score is an old vector's  | "score":0.1                       | "score":0.2        | TRUE_NEIGHBOURS
            a source has an old price   | ("source".*?"price"):10           | $1:11              | TRUE_NEIGHBOURS
            a source has an old vector  | ("source".*?"vector":.)1          | $1-1               | TRUE_NEIGHBOURS
            a hit comes twice           | (."id":0.*?0.5}),(."id":3.*?0.1}) | $1,$1              | TRUE_NEIGHBOURS
            hits are out of order       | (."id":0.*?0.5}),(."id":3.*?0.1}) | $2,$1              | TRUE_NEIGHBOURS
            a refresh does not show     | "refreshedSeqNo":7                | "refreshedSeqNo":8 | REFRESH_IS_VISIBLE
            a change is applied twice   | "seqNo":8                         | "seqNo":9          | NO_UNEXPLAINED_SEQ_NO
            a change is lost            | "seqNo":8                         | "seqNo":7          | ONE_WRITE_PER_SEQ_NO
            """)
    void aPlantedErrorIsCaught(String error, String pattern, String replacement, Rule rule) throws IOException {
        Files.writeString(file, Files.readString(file).replaceFirst(pattern, replacement));
        assertThat(verdict().broken()).as(error).contains(rule);
    }

    private Verdict verdict() throws IOException {
        return Judge.judge(HistoryFile.read(List.of(file)), Limits.of(Duration.ZERO, Duration.ofMinutes(1)));
    }
}
