package io.sluice.write.primary;

import static io.sluice.write.Operations.index;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.write.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ResendOddsTest {
    private static final String FIELDS = "'price':{'type':'long'},'title':{'type':'text'}";
    private static final int IDS = 2 * ResendOdds.PATIENCE + 1;

    @TempDir
    Path folder;

    @Test
    void aFeedThatTurnsFromTextsToPricesIsSoonChangedInPlaceAgain() throws IOException {
        try (ShardRig rig = new ShardRig(folder, "{'dynamic':false,'properties':{" + FIELDS + "}}", 1 << 30, 1)) {
            changeTexts(rig);
            assertThat(amendedOf(rig, "{'title':'new','price':2}")).isEqualTo(IDS - ResendOdds.THEN_ONE_IN + 1);
            assertThat(rig.get("id0")).contains("'price':2");
        }
    }

    @Test
    void anInputThatWasOnceAcceptedStillIsWhileFewSourcesAreRead() throws IOException {
        try (ShardRig rig = new ShardRig(folder, "{'dynamic':false,'properties':{" + FIELDS + "}}", 1 << 30, 1)) {
            String hint = "'hint':'" + "áo ".repeat(14) + "'";
            rig.write(index("old", "{" + hint + "}"));
            rig.catalog.replaceSettings("""
                    {"analysis": {"filter": {"both": {"type": "asciifolding", "preserve_original": true}},
                      "analyzer": {"folded": {"tokenizer": "standard", "filter": ["both"]}}}}""");
            rig.catalog.replaceMappings(
                    ("{'dynamic':false,'properties':{" + FIELDS + ",'hint':{'type':'completion','analyzer':'folded'}}}")
                            .replace('\'', '"'));
            changeTexts(rig);
            assertThat(rig.write(index("old", "{'title':'new'," + hint + "}"), index("new", "{" + hint + "}")))
                    .satisfiesExactly(
                            kept -> assertThat(kept).startsWith("UPDATED"),
                            fresh -> assertThat(fresh).isEqualTo("failed 400"));
        }
    }

    private static void changeTexts(ShardRig rig) throws IOException {
        assertThat(amendedOf(rig, "{'title':'old','price':1}")).isZero();
        for (int i = 0; i < 4; i++) rig.write(index("ballast" + i, "{'text':'" + "x".repeat(2 << 20) + "'}"));
        assertThat(amendedOf(rig, "{'title':'new','price':1}")).isZero();
        rig.publish();
    }

    private static long amendedOf(ShardRig rig, String source) {
        rig.write(IntStream.range(0, IDS).mapToObj(i -> index("id" + i, source)).toArray(Operation[]::new));
        return LogRecord.parse(rig.link.records.getLast()).written().stream()
                .filter(write -> write.edits() != null)
                .count();
    }
}
