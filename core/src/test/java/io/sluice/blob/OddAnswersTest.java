package io.sluice.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.blob.BlobException.Kind;
import io.sluice.blob.BlobStore.Condition;
import io.sluice.runtime.Fibers;
import io.sluice.runtime.ThreadFibers;
import io.sluice.sim.InstantStore;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An answer that a request cannot have is a failed try, since no caller expects it. */
final class OddAnswersTest {
    private static final byte[] BYTES = {1};

    private final Fibers fibers = new ThreadFibers();
    private final InstantStore store = new InstantStore();
    private final Requests requests =
            new Bucket(fibers, _ -> store, Bucket.PART_BYTES).requests(Priority.URGENT, () -> true);

    @ParameterizedTest
    @EnumSource(names = {"NOT_FOUND", "CONDITION_FAILED"})
    void writesListingsAndDeletesAreTriedAgain(Kind kind) {
        assertThat(after(kind, () -> requests.write("slot", BYTES, Condition.ABSENT)))
                .isInstanceOf(Requests.Outcome.Won.class);
        after(kind, () -> {
            requests.putWhole("pack", BlobStore.Body.of(BYTES));
            return true;
        });
        after(kind, () -> {
            requests.delete(List.of("slot"));
            return true;
        });
        assertThat(after(kind, () -> requests.list(""))).containsExactly("pack");
        assertThat(after(kind, requests::unfinishedUploads)).isEmpty();
    }

    @Test
    void aReadHasNoCondition() {
        store.set("head", BYTES);
        assertThat(after(Kind.CONDITION_FAILED, () -> requests.get("head")).bytes())
                .isEqualTo(BYTES);
    }

    private <T> T after(Kind oddAnswer, Supplier<T> request) {
        AtomicReference<Kind> once = new AtomicReference<>(oddAnswer);
        store.fault = (_, _) -> once.getAndSet(null);
        return fibers.supply(request).join();
    }
}
