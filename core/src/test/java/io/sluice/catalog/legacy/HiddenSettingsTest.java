package io.sluice.catalog.legacy;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.AtFeatureLevel;
import io.sluice.binary.Decoder;
import io.sluice.binary.Formats;
import io.sluice.catalog.Definition;
import io.sluice.catalog.IndexOrigin;
import io.sluice.format.Envelope;
import io.sluice.json.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HiddenSettingsTest {
    /** As release 0.5.0 writes them. */
    private static final String SETTINGS = """
        {"gc_deletes": "1d", "first_seq_no": "17592186044416", "lineage": "+abc 4/8 2/2", "last_copies": "5 -1/7/12",
         "unfinished": "false", "asked_settings": ["number_of_shards", "sort"]}""";

    @Test
    @AtFeatureLevel(2)
    void theyAreReadAsAnOriginWrittenBackAtLevelTwoAndGoneAtLevelThree() {
        Definition read = Definition.decode(Envelope.DEFINITION.wrap(
                out -> out.number(1).fixedLong(2).flag(true).string(SETTINGS).string("{}")));
        assertThat(read.settings()).isEqualTo(Json.object().put("gc_deletes", "1d"));
        assertThat(read.origin())
                .isEqualTo(IndexOrigin.NONE
                        .withFirstSeqNo(1L << 44)
                        .withSource(
                                "abc", true, List.of(new IndexOrigin.KeySpread(4, 8), new IndexOrigin.KeySpread(2, 2)))
                        .with(new IndexOrigin.SwitchPoint(List.of(5L, -1L), List.of(7L), 12))
                        .with(IndexOrigin.Unfinished.ACCEPTED)
                        .withAskedSettings(List.of("number_of_shards", "sort")));
        assertThat(storedSettings(read)).isEqualTo(Json.parse(SETTINGS.getBytes(StandardCharsets.UTF_8)));

        Formats.learnOfLevel(3);
        assertThat(new String(read.encode(), StandardCharsets.ISO_8859_1))
                .contains("gc_deletes")
                .doesNotContain("lineage");
        assertThat(Definition.decode(read.encode())).isEqualTo(read);
    }

    private static JsonNode storedSettings(Definition definition) {
        Decoder in = Envelope.DEFINITION.unwrap(definition.encode());
        in.skip(1 + Long.BYTES + 1);
        return Json.parse(in.bytes());
    }
}
