package io.sluice.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.json.Json;
import io.sluice.memory.MemoryLedger;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SchemasTest {
    private final IndexMetadata first =
            new IndexMetadata("items", "u", 0, 1, 0, 1000, Json.object(), Json.object(), 1, Json.object());
    private final IndexMetadata second = with("title");
    private Catalog catalog = new Catalog("cluster", 1, new TreeMap<>(), List.of()).with(second);
    private final Schemas schemas = new Schemas(() -> catalog, new MemoryLedger(3 * 800 * 30));

    @Test
    void eachVersionGetsItsOwnSchema() {
        Schema current = schemas.of(second);
        assertThat(schemas.of(first).field("title")).isNull();
        assertThat(current.field("title")).isNotNull();
        assertThat(schemas.of(second)).isSameAs(current);
    }

    @Test
    void aVersionThatLostItsRaceIsNotTakenForTheWinner() {
        catalog = catalog.with(first);
        assertThat(schemas.of(with("colour")).field("colour")).isNotNull();
        catalog = catalog.with(second);
        assertThat(schemas.of(second).field("colour")).isNull();
    }

    @Test
    void aRequestForMoreFieldsThanTheHeapHoldsIsRefused() {
        List<String> uuids =
                IntStream.range(0, 11).mapToObj(number -> "u" + number).toList();
        for (String uuid : uuids) catalog = catalog.with(second.copy(uuid, uuid, 0));
        schemas.requireRoom(uuids.subList(0, 10), uuid -> uuid);
        schemas.requireRoom(Collections.nCopies(400, "u0"), uuid -> uuid);
        assertThatThrownBy(() -> schemas.requireRoom(uuids, uuid -> uuid)).hasMessageContaining("11 indices");
    }

    @Test
    void searchesForManyIndicesAreRefusedWhileOtherAccountsFillTheHeap() {
        MemoryLedger ledger = new MemoryLedger(3 * 800 * 30);
        Schemas crowded = new Schemas(() -> catalog, ledger);
        List<String> uuids =
                IntStream.range(0, 9).mapToObj(number -> "u" + number).toList();
        for (String uuid : uuids) catalog = catalog.with(second.copy(uuid, uuid, 0));
        ledger.account("index.segments").set(ledger.heapBytes() / 2);
        assertThatThrownBy(() -> crowded.reserve(uuids, uuid -> uuid)).hasMessageContaining("out of memory");
        crowded.reserve(uuids.subList(0, 1), uuid -> uuid).run();

        ledger.account("index.segments").set(ledger.heapBytes() / 4 * 3 - 800 * 28);
        assertThatThrownBy(() -> crowded.reserve(uuids, uuid -> uuid), "27 fields leave no room for a narrow search")
                .hasMessageContaining("out of memory");
        crowded.reserve(uuids.subList(0, 8), uuid -> uuid).run();

        ledger.account("index.segments").set(0);
        crowded.reserve(uuids, uuid -> uuid).run();
        assertThat(ledger.total().usedBytes()).isZero();
    }

    /** That it does not open is a known issue. */
    @Test
    void anOldMappingThatIsTooLargeForTheHeapIsReported() {
        String name = "n".repeat(40_000);
        ObjectNode mappings = Json.object();
        ObjectNode fields = mappings.putObject("properties").putObject(name).putObject("properties");
        while ((long) fields.size() * name.length() <= Runtime.getRuntime().maxMemory() / 16)
            fields.putObject("f" + fields.size()).put("type", "long");
        IndexMetadata old = second.withMappings(mappings);
        catalog = catalog.with(old);

        assertThatThrownBy(() -> schemas.of(old)).hasMessageContaining("too much for this node's heap");
        assertThat(schemas.refused()).containsOnlyKeys(old);
    }

    @Test
    void compiledSynonymsCountThoughTheirRulesAreShort() {
        ObjectNode settings = Json.object();
        settings.withObject("/analysis/filter/s")
                .put("type", "synonym")
                .putArray("synonyms")
                .add(IntStream.range(0, 300).mapToObj(word -> "w" + word).collect(Collectors.joining(",")));
        for (String uuid : List.of("a", "b"))
            catalog = catalog.with(
                    new IndexMetadata(uuid, uuid, 0, 1, 0, 1000, settings, Json.object(), 1, Json.object()));
        schemas.reserve(List.of("a"), uuid -> uuid).run();
        assertThatThrownBy(() -> schemas.reserve(List.of("a", "b"), uuid -> uuid))
                .hasMessageContaining("Name fewer indices");

        Thread caller = Thread.currentThread();
        Set<Thread> weighers = ConcurrentHashMap.newKeySet();
        Schemas restarted = new Schemas(
                () -> {
                    weighers.add(Thread.currentThread());
                    return catalog;
                },
                new MemoryLedger(1 << 30));
        restarted.prepare(List.of("a", "b"), uuid -> uuid).join();
        assertThat(weighers).as("another thread compiled them").anyMatch(thread -> !thread.equals(caller));
        assertThat(restarted.prepare(List.of("a", "b"), uuid -> uuid)).isCompleted();
    }

    @Test
    void requestsAtOnceShareTheRoomForFields() {
        List<String> uuids =
                IntStream.range(0, 20).mapToObj(number -> "u" + number).toList();
        for (String uuid : uuids) catalog = catalog.with(second.copy(uuid, uuid, 0));
        Runnable one = schemas.reserve(uuids.subList(0, 10), uuid -> uuid);
        Runnable same = schemas.reserve(uuids.subList(0, 10), uuid -> uuid);
        schemas.reserve(List.of("u19"), uuid -> uuid).run();
        one.run();
        assertThatThrownBy(() -> schemas.reserve(uuids.subList(10, 20), uuid -> uuid))
                .hasMessageContaining("Send this one again");
        same.run();
        schemas.reserve(uuids.subList(10, 20), uuid -> uuid).run();
    }

    @Test
    void aReplacedDefinitionThatIsStillHeldIsCompiledOnce() {
        assertThat(schemas.of(first)).isSameAs(schemas.of(first));
    }

    private IndexMetadata with(String field) {
        ObjectNode mappings = Json.object();
        mappings.putObject("properties").putObject(field).put("type", "text");
        return first.withMappings(mappings);
    }
}
