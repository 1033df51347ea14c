package io.sluice.write.primary;

import static io.sluice.write.Operations.index;
import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.Waiting;
import io.sluice.index.ShardView;
import io.sluice.index.reader.LiveSegment;
import io.sluice.write.Operation;
import io.sluice.write.Operations;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.ShardRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which writes are amendments. {@link AmendmentHistoryTest} shows that clients cannot tell. */
class AmendingTest {
    private static final String FIELDS = """
            'price':{'type':'double'},'at':{'type':'date'},'sold':{'type':'boolean'},'brand':{'type':'keyword'},
            'sale':{'type':'long'},'fee':{'type':'long','copy_to':'total'},'total':{'type':'long'},
            'rank':{'type':'long','fields':{'raw':{'type':'keyword'}}},'sizes':{'type':'long'},
            'ship':{'properties':{'days':{'type':'long'}}}""";
    private static final String LISTING =
            "{'price': 49.90, 'at': '2026-01-01', 'sold': false, 'brand': 'acme', 'fee': 1,"
                    + " 'rank': 2, 'sizes': [3, 4], 'ship': {'days': 5}, 'colour': 'red'}";

    @TempDir
    Path folder;

    private static String mapping(String moreFields) {
        return "{'dynamic':false,'properties':{" + FIELDS + moreFields + "}}";
    }

    private static Operation update(String id, String changes) {
        return new Operation(
                id, null, WriteCondition.NONE, new Operation.Update(Operations.json(changes), null, true, false));
    }

    private static boolean amends(ShardRig rig, Operation write) {
        assertThat(rig.write(write).getFirst()).startsWith("UPDATED");
        return LogRecord.parse(rig.link.records.getLast()).written().getFirst().edits() != null;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'price':10}                        | true
            {'price':'10.50','sold':true}       | true
            {'price':49.9,'at':'2026-02-02'}    | true
            {'ship':{'days':6}}                 | true
            {'price':10,'brand':'acme'}         | true
            {'price':10,'brand':'bolt'}         | false
            {'price':null}                      | false
            {'price':[10]}                      | false
            {'sale':5}                          | false
            {'fee':2}                           | false
            {'rank':3}                          | false
            {'sizes':3}                         | false
            {'ship.days':6}                     | false
            """)
    void onlySingleValuesThatNothingIsMadeFromAreAmended(String changes, boolean amended) throws IOException {
        try (ShardRig rig = new ShardRig(folder, mapping(""), 1 << 30)) {
            rig.write(index("flushed", LISTING));
            rig.publish();
            rig.write(index("unflushed", LISTING));
            assertThat(amends(rig, update("flushed", changes))).isEqualTo(amended);
            assertThat(amends(rig, update("unflushed", changes))).isEqualTo(amended);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ctx._source.price -= 1                                        | true
            ctx._source.ship.days++; ctx._source.sold = true              | true
            if (ctx._source.sizes.contains(3)) ctx._source.at = ctx._now  | true
            ctx._source.forEach((k, v) -> v.toString())                   | true
            ctx._source.price = 1; ctx._source.brand += 's'               | false
            ctx._source.sizes[0]++                                        | false
            ctx._source.remove('price')                                   | false
            """)
    void aScriptsResultIsAmendedAndLoggedLikeAnyOther(String source, boolean amended) throws IOException {
        try (ShardRig rig = new ShardRig(folder, mapping(""), 1 << 30)) {
            rig.write(index("a", LISTING));
            rig.publish();
            assertThat(amends(rig, Operations.script("a", source, "{}"))).isEqualTo(amended);
            String saved = rig.get("a");
            rig.failOver();
            assertThat(rig.get("a")).isEqualTo(saved);
        }
    }

    @Test
    void aScriptThatIsSentAgainAfterAFailoverIsAppliedOnce() throws IOException {
        try (ShardRig rig = new ShardRig(folder, mapping(""), 1 << 30)) {
            rig.write(index("a", "{'sale':10}"));
            rig.publish();
            Operation sale = Operations.script("a", "ctx._source.sale -= params.n", "{'n':2}");
            ShardRequest.Writes batch = rig.batch(sale, sale, sale);
            List<String> first = ShardRig.outcomes(rig.send(batch, false));
            rig.failOver();
            assertThat(ShardRig.outcomes(rig.send(batch, true))).isEqualTo(first);
            assertThat(rig.get("a")).isEqualTo("v4 s3 t1 {'sale':4}");
        }
    }

    @Test
    void aListingSentWholeKeepsEveryByteThroughAFailover() throws IOException {
        try (ShardRig rig = new ShardRig(folder, mapping(""), 1 << 30)) {
            rig.write(index("a", LISTING));
            rig.publish();
            String resent = LISTING.replace("49.90", "5.00").replace("'days': 5", "'days': 12");
            assertThat(amends(rig, index("a", resent))).isTrue();
            assertThat(rig.link.records.getLast()).hasSizeLessThan(100);
            rig.failOver();
            assertThat(rig.get("a")).isEqualTo("v2 s1 t1 " + resent);
            assertThat(amends(rig, index("a", resent.replace("5.00, ", "6.00,"))))
                    .isFalse();
        }
    }

    @Test
    void afterAGapInTheLogOnlyTheEditsOfSurvivingVersionsAreKept() throws IOException {
        try (ShardRig rig = new ShardRig(folder, mapping(""), 1 << 30)) {
            rig.write(index("replaced", "{'price':1}"), index("spared", "{'price':1}"));
            rig.publish();
            rig.write(index("replaced", "{'sale':1,'price':2}"), index("new", "{'price':2}"));
            assertThat(amends(rig, update("replaced", "{'sale':3}"))).isTrue();
            assertThat(amends(rig, update("new", "{'price':3}"))).isTrue();
            assertThat(amends(rig, update("spared", "{'price':3}"))).isTrue();
            rig.write(index("later", "{'price':4}"));
            assertThat(amends(rig, update("later", "{'price':5}"))).isTrue();
            rig.failOverWithout(1);
            assertThat(rig.get("replaced")).isEqualTo("v1 s0 t1 {'price':1}");
            assertThat(rig.get("spared")).isEqualTo("v2 s6 t1 {'price':3}");
            assertThat(rig.get("later")).isEqualTo("v2 s8 t1 {'price':5}");
            assertThat(rig.write(index("new", "{}")).getFirst()).startsWith("CREATED");
            rig.failOver();
            assertThat(rig.get("new")).isEqualTo("v1 s9 t2 {}");
        }
    }

    @Test
    void externalVersionsDoNotDecideWhichEditsOutliveAGap() throws IOException {
        try (ShardRig rig = new ShardRig(folder, mapping(""), 1 << 30)) {
            rig.write(index("jumps", "{'price':1}", Operations.external(10)), index("repeats", "{'price':1}"));
            rig.publish();
            rig.write(index(
                    "repeats", "{'sale':2,'price':2}", new WriteCondition(WriteCondition.Kind.EXTERNAL_GTE, 1, 0)));
            assertThat(amends(rig, index("jumps", "{'price':2}", Operations.external(20))))
                    .isTrue();
            assertThat(amends(rig, update("repeats", "{'sale':3}"))).isTrue();
            rig.failOverWithout(1);
            assertThat(rig.get("jumps")).isEqualTo("v20 s3 t1 {'price':2}");
            assertThat(rig.get("repeats")).isEqualTo("v1 s1 t1 {'price':1}");
        }
    }

    @Test
    void anEditThatIsGivenUpLeavesAnEarlierDeleteInForce() throws IOException {
        try (ShardRig rig = new ShardRig(folder, mapping(""), 1 << 30)) {
            rig.write(Operations.delete("a", Operations.external(100)));
            rig.publish();
            rig.write(index("a", "{'price':1}", Operations.external(101)));
            assertThat(amends(rig, index("a", "{'price':2}", Operations.external(102))))
                    .isTrue();
            rig.failOverWithout(1);
            assertThat(rig.write(index("a", "{}", Operations.external(40))).getFirst())
                    .startsWithIgnoringCase("conflict");
        }
    }

    @Test
    void aNewMappingIndexesAgainOnlyTheDocumentsThatItWouldIndexOtherwise() throws IOException {
        try (ShardRig rig = new ShardRig(folder, mapping(""), 1 << 30)) {
            rig.write(index("red", LISTING), index("plain", "{'price':1}"));
            rig.publish();
            rig.catalog.replaceMappings(mapping(",'colour':{'type':'keyword'}").replace('\'', '"'));
            assertThat(amends(rig, update("plain", "{'price':2}"))).isTrue();
            assertThat(amends(rig, update("red", "{'price':2}"))).isFalse();
            assertThat(amends(rig, update("red", "{'price':3}"))).isTrue();
            rig.catalog.replaceSettings("{\"analysis\":{\"analyzer\":{\"default\":{\"type\":\"whitespace\"}}}}");
            assertThat(amends(rig, update("red", "{'price':4}"))).isFalse();
        }
    }

    @Test
    void aChangeThatTakesADocumentPastItsLimitIsRefused() throws IOException {
        try (ShardRig rig = new ShardRig(folder, mapping(""), 1 << 30)) {
            String empty = "{'price':1,'notes':''}";
            rig.write(index(
                    "a", empty.replace("''", "'" + "x".repeat(Operation.MAX_SOURCE_BYTES - empty.length()) + "'")));
            rig.publish();
            assertThat(rig.write(update("a", "{'price':22}"))).containsExactly("failed 400");
            assertThat(amends(rig, update("a", "{'price':2}"))).isTrue();
        }
    }

    @Test
    void amendmentsThatFillTheirShareOfTheHeapAreFoldedIn() throws Exception {
        try (ShardRig rig = new ShardRig(folder, mapping(""), 16 * 40_000)) {
            rig.write(IntStream.range(0, 2_000)
                    .mapToObj(id -> index("" + id, "{'price':1}"))
                    .toArray(Operation[]::new));
            rig.publish();
            var admitted = new CompletableFuture<Void>();
            rig.link.onMerge = _ -> admitted;
            rig.write(IntStream.range(0, 2_000)
                    .mapToObj(id -> update("" + id, "{'price':2}"))
                    .toArray(Operation[]::new));
            rig.publish();
            assertThat(amends(rig, update("0", "{'price':3}"))).isFalse();
            admitted.complete(null);
            Waiting.eventually(() -> {
                rig.publish();
                assertThat(amendedDocs(rig)).isZero();
            });
            assertThat(amends(rig, update("1", "{'price':3}"))).isTrue();
            assertThat(rig.get("2")).endsWith("{'price':2}");
        }
    }

    private static int amendedDocs(ShardRig rig) {
        try (ShardView view = Objects.requireNonNull(rig.storage.acquire())) {
            return view.reader().leaves().stream()
                    .mapToInt(leaf -> LiveSegment.of(leaf.reader())
                            .position()
                            .amendments()
                            .count())
                    .sum();
        }
    }
}
