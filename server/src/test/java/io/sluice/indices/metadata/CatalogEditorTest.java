package io.sluice.indices.metadata;

import static io.sluice.indices.metadata.CatalogEditor.DEFAULT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.CatalogService.Change;
import io.sluice.catalog.ChangeTerms;
import io.sluice.catalog.StoredTemplates.TemplateKind;
import io.sluice.catalog.StoredTemplates.TemplateName;
import io.sluice.cluster.FakeView;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexResolver;
import io.sluice.json.Json;
import io.sluice.memory.MemoryBudget;
import io.sluice.rest.RestRequest;
import io.sluice.rest.admin.indices.ChangeRequests;
import io.sluice.runtime.Deadline;
import io.sluice.runtime.SafetyTimes;
import io.sluice.runtime.Scheduler;
import io.sluice.write.FakeCatalog;
import io.sluice.write.route.WriteRouter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogEditorTest {
    private static final Duration LEASE = Duration.ofMillis(SafetyTimes.CATALOG_LEASE);

    private final FakeCatalog catalog = new FakeCatalog(1, "{}");
    private final FakeView view = new FakeView("a");

    @AutoClose
    private final WriteRouter router = new WriteRouter(catalog, view, null, Scheduler.system(), MemoryBudget.UNLIMITED);

    private final CatalogEditor editor = new CatalogEditor(catalog, router);
    private final long startNanos = System.nanoTime();

    @Test
    void aNodeThatTurnsAbsentDuringAChangeHasItsWholeLease() {
        catalog.telling = () -> elapsed().compareTo(LEASE) < 0 ? new Change(false) : new Change(true, true);

        var stored = new CatalogEditor.Stored(new Change(false), List.of());

        assertThat(editor.acknowledgment(stored, DEFAULT_TIMEOUT).join()).isTrue();
        assertThat(elapsed()).isGreaterThanOrEqualTo(LEASE.multipliedBy(2));
    }

    @Test
    void aNewIndexWaitsOutAnAbsentNodeWhosePatternsWouldMissIt() {
        catalog.telling = () -> new Change(true, true);
        var lifecycle = new IndexLifecycle(new IndexResolver(catalog), editor, view, null);

        var outcome = lifecycle.create("logs", Json.object(), "0", ChangeTerms.NONE, DEFAULT_TIMEOUT);

        assertThat(outcome.join().acknowledged()).isTrue();
        assertThat(elapsed()).isGreaterThanOrEqualTo(LEASE);
    }

    @ParameterizedTest
    @CsvSource({"false, false, true", "true, true, true", "true, false, false"})
    void aRetryThatFindsItsIndexGoneTellsAllOrFinishesTheDeletion(
            boolean acknowledged, boolean missesAbsent, boolean retires) {
        var _ = catalog.update(old -> old.without(catalog.index()));
        assertThat(catalog.current().deleted()).isNotEmpty();
        AtomicBoolean told = new AtomicBoolean();
        catalog.telling = () -> {
            told.set(true);
            return new Change(acknowledged, missesAbsent);
        };

        var retry = editor.store(
                new Narrowing(_ -> {
                    throw new SluiceException(404, "index_not_found_exception", "no such index");
                }),
                DEFAULT_TIMEOUT);

        assertThatThrownBy(retry::join).hasMessageContaining("no such index");
        assertThat(told).isTrue();
        assertThat(catalog.current().deleted().isEmpty()).isEqualTo(retires);
    }

    @Test
    void aChangeIsNotBegunAfterItsRequestsTimeout() {
        var request = new RestRequest("DELETE", Map.of("master_timeout", "0s"), new byte[0]);

        var deletion = editor.edit(
                new Narrowing(old -> old.without(catalog.index())), ChangeRequests.terms(request), DEFAULT_TIMEOUT);

        assertThatThrownBy(deletion::join).hasMessageContaining("was not saved");
        assertThat(catalog.current().indices()).containsOnlyKeys("items");
    }

    @Test
    void aWriteCreatesNoIndexAfterItsDeadline() {
        var creation =
                new IndexLifecycle(new IndexResolver(catalog), editor, view, null).createForWrite("logs", () -> 0);

        assertThatThrownBy(creation::join).hasMessageContaining("the write was not saved");
        assertThat(catalog.current().indices()).containsOnlyKeys("items");
    }

    @ParameterizedTest
    @ValueSource(strings = {"write", "read_only"})
    void aWriteCreatesNoIndexThatItsTemplateWouldBlock(String block) {
        ObjectNode body = Json.object().put("index_patterns", "logs");
        body.putObject("settings").put("index.blocks." + block, true);
        Template template = Template.parse(new TemplateName(TemplateKind.LEGACY, "blocking"), body);
        var _ = catalog.update(old -> old.with(TemplateRules.put(old.templates(), template, false)));

        var creation = new IndexLifecycle(new IndexResolver(catalog), editor, view, null)
                .createForWrite("logs", Deadline.NONE);

        assertThatThrownBy(creation::join).hasMessageContaining("blocked by");
        assertThat(catalog.current().indices()).containsOnlyKeys("items");
    }

    private Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }
}
