package io.sluice.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.AtFeatureLevel;
import io.sluice.binary.CorruptDataException;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.binary.Formats;
import io.sluice.error.SluiceException;
import io.sluice.format.Envelope;
import io.sluice.id.ShardId;
import io.sluice.json.Json;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Two declarations of one record stand for two releases. */
final class RecordsTest {
    record Old(long id, String name) {}

    record Keeping(long id, String name, UnknownFields unknown) {}

    record Newer(
            long id,
            String name,
            @Tag(1) List<String> zones,
            @Tag(value = 2, critical = true) @Nullable String leader) {}

    record OldList(List<Keeping> items, int after) {}

    record NewerList(List<Newer> items, int after) {}

    record Grown(
            long id,
            @Tag(1) @Appended List<String> first,
            @Tag(2) @Appended @Nullable Old second) {}

    record Inner(@Tag(1) long number) {}

    record Outer(
            @Tag(1) int count, @Tag(2) String text, @Tag(3) Inner inner) {}

    enum Color {
        RED,
        GREEN
    }

    sealed interface Shape {}

    @Tag(0)
    record Dot() implements Shape {}

    @Tag(4)
    record Line(long length, @Tag(1) Color color) implements Shape {}

    record Everything(
            @PlusOne long fixedPart,
            List<@Fixed64 Long> ids,
            @Nullable Shape shape,
            @Tag(1) long number,
            @Tag(2) double rate,
            @Tag(3) boolean flag,
            @Tag(4) byte[] bytes,
            @Tag(5) Duration time,
            @Tag(6) ObjectNode json,
            @Tag(7) SortedMap<String, List<Integer>> map,
            @Tag(8) List<List<String>> lists,
            @Tag(9) Set<ShardId> shards,
            @Tag(10) List<Shape> shapes,
            @Tag(11) @Nullable Long zero,
            @Tag(12) List<Newer> nested) {}

    private static final Newer OPTIONAL = new Newer(7, "seven", List.of("a", "b"), null);
    private static final Newer CRITICAL = new Newer(7, "seven", List.of(), "east");
    private static final Everything EVERYTHING = new Everything(
            -1,
            List.of(Long.MIN_VALUE),
            new Line(3, Color.GREEN),
            -5,
            0.25,
            true,
            new byte[] {1, 2},
            Duration.ofSeconds(3),
            Json.object().put("half", "\ud83d"),
            new TreeMap<>(Map.of("a", List.of(1, 2), "b", List.of())),
            List.of(List.of(), List.of("", "x")),
            Set.of(new ShardId("abc", 3)),
            List.of(new Dot(), new Line(0, Color.RED)),
            0L,
            List.of(OPTIONAL, CRITICAL));

    @Test
    void everyTypeComesBack() {
        assertThat(Records.fromBytes(Records.toBytes(EVERYTHING), Everything.class))
                .usingRecursiveComparison()
                .isEqualTo(EVERYTHING);
    }

    /** The values are those of the guide to the encoding of Protocol Buffers. */
    @Test
    void taggedFieldsAreProtocolBuffers() {
        byte[] written = Records.write(new Outer(150, "testing", new Inner(150)), new Encoder())
                .toBytes();
        assertThat(HexFormat.of().formatHex(new Decoder(written).bytes()))
                .isEqualTo("089601" + "120774657374696e67" + "1a03089601");
    }

    @Test
    void aNewerReaderGivesAbsentFieldsTheirDefaults() {
        assertThat(Records.fromBytes(Records.toBytes(new Old(7, "seven")), Newer.class))
                .isEqualTo(new Newer(7, "seven", List.of(), null));
    }

    @Test
    void anOlderReaderSkipsAFieldOfAMessage() {
        assertThat(Records.fromBytes(Records.toBytes(OPTIONAL), Old.class)).isEqualTo(new Old(7, "seven"));
    }

    @Test
    void anOlderReaderRefusesAStoredFieldThatItWouldDrop() {
        assertThatThrownBy(() -> Envelope.OWNER.decode(Envelope.OWNER.encode(OPTIONAL), Old.class))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("has the field 1, which this release does not know");
        assertThatThrownBy(() -> Records.fromStoredBytes(Records.toBytes(OPTIONAL), Old.class))
                .isInstanceOf(CorruptDataException.class);
    }

    @Test
    void unknownFieldsOfNestedRecordsSurviveAChange() {
        byte[] stored = Envelope.OWNER.encode(new NewerList(List.of(OPTIONAL), 1));
        Keeping read = Envelope.OWNER.decode(stored, OldList.class).items().getFirst();
        byte[] changed = Envelope.OWNER.encode(new OldList(List.of(new Keeping(8, "eight", read.unknown())), 2));
        assertThat(Envelope.OWNER.decode(changed, NewerList.class))
                .isEqualTo(new NewerList(List.of(new Newer(8, "eight", List.of("a", "b"), null)), 2));
    }

    @Test
    void everyOlderReaderRefusesACriticalField() {
        for (Class<?> reader : List.of(Old.class, Keeping.class))
            assertThatThrownBy(() -> Records.fromBytes(Records.toBytes(CRITICAL), reader))
                    .isInstanceOf(CorruptDataException.class)
                    .hasMessageContaining("upgrade this node");
    }

    @Test
    @AtFeatureLevel(2)
    void levelTwoHasOnlyTheFixedPartAndRefusesACriticalField() {
        assertThat(Records.toBytes(OPTIONAL))
                .isEqualTo(new Encoder().number(7).string("seven").toBytes());
        assertThatThrownBy(() -> Records.toBytes(CRITICAL))
                .isInstanceOfSatisfying(
                        SluiceException.class, e -> assertThat(e.status()).isEqualTo(400))
                .hasMessageContaining("feature level 3");
    }

    @Test
    @AtFeatureLevel(2)
    void aMessageIsReadWhicheverLevelItsSenderKnew() {
        var value = new NewerList(List.of(new Newer(1, "one", List.of(), null)), 9);
        byte[] before = Records.toBytes(value);
        Formats.learnOfLevel(3);
        assertThat(Records.fromBytes(before, NewerList.class)).isEqualTo(value);
        assertThat(Records.fromBytes(Records.toBytes(value), NewerList.class)).isEqualTo(value);
    }

    @Test
    @AtFeatureLevel(2)
    void appendedFieldsEndWithTheLastThatIsSet() {
        assertThat(Records.toBytes(new Grown(5, List.of(), null))).containsExactly(5);
        Grown second = new Grown(5, List.of(), new Old(6, ""));
        assertThat(Records.toBytes(second)).containsExactly(5, 0, 6, 0);
        assertThat(Records.fromBytes(new byte[] {5, 0, 6, 0}, Grown.class)).isEqualTo(second);
        assertThat(Records.fromBytes(new byte[] {5}, Grown.class)).isEqualTo(new Grown(5, List.of(), null));
    }

    @Test
    void anEncoderWithNoVersionDoesNotDropAField() {
        assertThatThrownBy(() -> Records.write(OPTIONAL, new Encoder())).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void aTagIsUsedOnce() {
        record Twice(
                @Tag(1) long first,
                @Tag(value = 1, critical = true) long second) {}
        assertThatThrownBy(() -> Records.toBytes(new Twice(1, 2))).hasMessageContaining("uses a tag twice");
    }

    @Test
    void damagedBytesAreReadOrCalledCorrupt() {
        byte[] whole = Records.toBytes(EVERYTHING);
        Random random = new Random(1);
        int refused = 0;
        for (int round = 0; round < 5_000; round++) {
            byte[] damaged = whole.clone();
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
            try {
                Records.fromBytes(damaged, Everything.class);
            } catch (CorruptDataException _) {
                refused++;
            }
        }
        assertThat(refused).isPositive();
    }
}
