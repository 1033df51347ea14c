package io.sluice.tool.load;

import io.sluice.tool.Progress;
import io.sluice.tool.Text;
import java.util.concurrent.atomic.LongAdder;

/** What has become of the lines so far. Any thread may call it. */
final class LoadCounts {
    final LongAdder loaded = new LongAdder();
    final LongAdder skipped = new LongAdder();
    final LongAdder moved = new LongAdder();
    final LongAdder retried = new LongAdder();
    private final LongAdder rejected = new LongAdder();
    private final long startNanos = System.nanoTime();
    private final Progress progress;

    LoadCounts(Progress progress) {
        this.progress = progress;
    }

    void reject(long line, String reason) {
        rejected.increment();
        progress.report("line " + line + ": " + reason);
    }

    long rejected() {
        return rejected.sum();
    }

    boolean isEmpty() {
        return loaded.sum() + skipped.sum() + rejected() == 0;
    }

    String summary() {
        long perSecond = Math.round(loaded.sum() * 1e9 / (System.nanoTime() - startNanos));
        return Text.count(loaded.sum()) + " loaded, " + Text.count(rejected()) + " rejected"
                + mention(skipped, "skipped as not newer") + mention(moved, "deleted under an earlier routing key")
                + mention(retried, "retries") + " (" + Text.count(perSecond)
                + " a second)";
    }

    private static String mention(LongAdder count, String what) {
        return count.sum() == 0 ? "" : ", " + Text.count(count.sum()) + " " + what;
    }
}
