package io.sluice.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.sluice.binary.Formats;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.memory.MemoryBudget;
import io.sluice.memory.MemoryClaim;
import io.sluice.memory.MemoryLedger;
import io.sluice.write.FakeCatalog;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class AttachmentLeasesTest {
    private static final long EACH_BYTES = 3 << 20;

    private final FakeCatalog catalog = new FakeCatalog(1, "{}");
    private final MemoryBudget budget = new MemoryBudget(8 << 20);
    private final AtomicInteger decoded = new AtomicInteger();
    private final AttachmentLeases<Integer> leases = new AttachmentLeases<>(
            catalog,
            budget,
            new AttachmentLeases.Form<>(_ -> EACH_BYTES, _ -> decoded.incrementAndGet(), _ -> EACH_BYTES),
            new MemoryLedger(1 << 30).cache("models", (_, _) -> EACH_BYTES));

    private List<Long> tags;

    @BeforeEach
    void storeThree() {
        Formats.learnOfLevel(Formats.TAGGED_LEVEL);
        List<Attachment> models = IntStream.range(0, 3)
                .mapToObj(i -> Attachment.of("model", "m" + i, new byte[] {(byte) i}))
                .toList();
        catalog.update(old -> old.with(old.extensions().attaching(models))).join();
        tags = models.stream().map(Attachment::tag).toList();
    }

    private int statusOf(long tag, MemoryClaim holder) {
        return catchThrowableOfType(SluiceException.class, () -> Failures.await(leases.lease(tag, holder)))
                .status();
    }

    @Test
    void manyRequestsShareOneCopyWhichCountsUntilTheLastHasEnded() {
        List<MemoryClaim> requests = Stream.generate(budget::open).limit(100).toList();
        requests.stream().map(each -> leases.lease(tags.get(0), each)).toList().forEach(Failures::await);
        requests.stream().skip(1).forEach(MemoryClaim::close);
        assertThat(budget.usedBytes()).isEqualTo(EACH_BYTES);
        requests.getFirst().close();
        assertThat(budget.usedBytes()).isZero();

        leases.lease(tags.get(0), budget.open()).join();
        assertThat(budget.usedBytes()).as("a cached one counts too").isEqualTo(EACH_BYTES);
        assertThat(decoded).hasValue(1);
    }

    @Test
    void whatHasNoRoomIsNotMadeAndIsRefusedForNowOrForGood() {
        MemoryClaim greedy = budget.open();
        leases.lease(tags.get(0), greedy).join();
        leases.lease(tags.get(1), greedy).join();
        MemoryClaim modest = budget.open();
        assertThat(statusOf(tags.get(2), greedy)).isEqualTo(413);
        assertThat(statusOf(tags.get(2), modest)).isEqualTo(429);
        assertThat(decoded).hasValue(2);

        greedy.close();
        assertThat(leases.lease(tags.get(2), modest).join()).isEqualTo(3);
        modest.close();
        assertThat(budget.usedBytes()).isZero();
    }

    @Test
    void oneThatIsGoneIsNotFound() {
        assertThat(statusOf(7, budget.open())).isEqualTo(404);
    }
}
