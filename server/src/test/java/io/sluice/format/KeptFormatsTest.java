package io.sluice.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.binary.AtFeatureLevel;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.Definition;
import io.sluice.catalog.DefinitionChange;
import io.sluice.index.reader.ReaderState;
import io.sluice.snapshot.Borrowed;
import io.sluice.snapshot.SnapshotContent;
import java.io.IOException;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What release 0.1.0 wrote still decodes, and loses nothing when this release writes it again. */
class KeptFormatsTest {
    @Test
    void whatTheReleaseWroteKeepsItsMeaning() throws IOException {
        KeptBucket bucket = KeptBucket.load();
        assertKept(bucket.matching(".*/owner"), Owner::decode, Owner::encode);
        assertKept(bucket.matching(".*/head"), Head::decode, Head::encode);
        assertKept(bucket.matching(".*/log/.*"), LogSlot::decode, LogSlot::encode);
        assertKept(bucket.manifestBytes(), Manifest::decode, Manifest::encode);
        assertKept(bucket.manifests().stream().map(Manifest::readerState), ReaderState::decode, ReaderState::encode);
    }

    /** A cluster may still go back to that release. */
    @Test
    @AtFeatureLevel(2)
    void levelTwoWritesTheBytesOfItsRelease() throws IOException {
        assertWrittenTheSame(KeptBucket.load("0.5.0-snapshot"));
    }

    @Test
    @AtFeatureLevel(3)
    void levelThreeWritesTheBytesAndTheVersionOfItsRelease() throws IOException {
        assertWrittenTheSame(KeptBucket.load("0.6.0-snapshot"));
        for (Envelope kind : Envelope.values())
            assertThat(kind.unwrap(kind.wrap(_ -> {})).format()).isEqualTo(6);
    }

    private static void assertWrittenTheSame(KeptBucket bucket) {
        assertSame(
                bucket.matching(Keys.CATALOG),
                bytes -> CatalogObject.decode(bytes).encode());
        assertSame(
                bucket.matching("definitions/.*"),
                bytes -> DefinitionChange.decode(bytes).orElseThrow().encodeAfter(Definition.decode(bytes)));
        assertSame(
                bucket.matching("snapshots/[^.]*"),
                bytes -> SnapshotContent.decode(bytes).encode());
        assertSame(
                bucket.matching(".*/borrowed"), bytes -> Borrowed.decode(bytes).encode());
        assertSame(bucket.matching(".*/owner"), bytes -> Owner.decode(bytes).encode());
        assertSame(bucket.matching(".*/head"), bytes -> Head.decode(bytes).encode());
        assertSame(bucket.manifestBytes(), bytes -> Manifest.decode(bytes).encode());
    }

    /** Or a node of an earlier release could take part in a bucket whose rules it does not know. */
    @Test
    void everyObjectIsWrittenInAVersionThatEarlierReleasesRefuse() {
        for (Envelope kind : Envelope.values())
            assertThat(kind.unwrap(kind.wrap(_ -> {})).format()).isEqualTo(7);
    }

    @Test
    @AtFeatureLevel(2)
    void untilTheLevelIsRaisedEveryObjectHasTheVersionOfTheLastRelease() {
        for (Envelope kind : Envelope.values())
            assertThat(kind.unwrap(kind.wrap(_ -> {})).format()).isEqualTo(5);
    }

    private static <T> void assertKept(
            Stream<byte[]> objects, Function<byte[], T> decoder, Function<T, byte[]> encoder) {
        assertThat(objects.map(decoder))
                .isNotEmpty()
                .allSatisfy(kept -> assertThat(decoder.apply(encoder.apply(kept)))
                        .usingRecursiveComparison()
                        .isEqualTo(kept));
    }

    private static void assertSame(Stream<byte[]> objects, UnaryOperator<byte[]> rewrite) {
        assertThat(objects)
                .isNotEmpty()
                .allSatisfy(kept -> assertThat(rewrite.apply(kept)).isEqualTo(kept));
    }
}
