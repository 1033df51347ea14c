package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.error.SluiceException;
import io.sluice.index.IndexResources;
import io.sluice.index.ShardView;
import io.sluice.memory.MemoryLedger;
import io.sluice.query.QueryCompiler;
import io.sluice.query.limit.RequestWork;
import io.sluice.search.QueriesAtLimits.Case;
import io.sluice.search.lucene.CancellationCheck;
import io.sluice.search.lucene.LuceneSearch;
import io.sluice.search.lucene.OpenShard;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.NodeQuery.Share;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.SearchContext;
import io.sluice.write.FakeCatalog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.search.IndexSearcher;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A search is paused and stopped only where it checks in. Time here is the thread's own, so a busy machine adds none. {@code
 * -Dchecking.docs=N} and {@code -Dchecking.millis=N} make the index larger, and follow each search for longer.
 */
class CheckingInTest {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final long MILLI = 1_000_000;
    private static final long FOLLOWED_NANOS = Long.getLong("checking.millis", 200) * MILLI;

    /** Several times the longest that is known. Work that does not check in takes seconds here. */
    private static final long LONGEST_GAP_NANOS = 750 * MILLI;

    /** The first may load classes and run uncompiled code. Work that does not check in is as long each time. */
    private static final int RUNS = 3;

    private static SearchRig rig;
    private static ShardView view;
    private static List<Case> cases;

    @BeforeAll
    static void load(@TempDir Path root) throws IOException {
        FakeCatalog catalog = new FakeCatalog(1, QueriesAtLimits.MAPPINGS);
        catalog.replaceSettings("{\"corrected\": \"0.6\"}");
        rig = new SearchRig(root, 2, new IndexResources(), catalog);
        Random random = new Random(1);
        rig.load(Stream.generate(() -> QueriesAtLimits.document(random))
                .limit(Integer.getInteger("checking.docs", 20_000))
                .toArray(String[]::new));
        rig.shards.getFirst().merge();
        rig.publish();
        view = rig.shards.getFirst().acquire();
        cases = QueriesAtLimits.searches(CheckingInTest::hasFewEnoughClauses);
    }

    @AfterAll
    static void close() throws IOException {
        view.close();
        rig.close();
    }

    private static boolean hasFewEnoughClauses(String query) {
        try {
            var _ = new IndexSearcher(view.reader())
                    .rewrite(QueryCompiler.compile(rig.schema, SearchRig.json(query), 0)
                            .query());
            return true;
        } catch (SluiceException | IndexSearcher.TooManyClauses _) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void everyKindOfQueryHasACase() throws IOException {
        Path compiler = Path.of("engine/src/main/java/io/sluice/query/QueryCompiler.java");
        Path root = Path.of("").toAbsolutePath();
        while (!Files.exists(root.resolve(compiler))) root = Objects.requireNonNull(root.getParent());
        List<String> kinds = Pattern.compile("case \"(\\w+)\" ->")
                .matcher(Files.readString(root.resolve(compiler)))
                .results()
                .map(kind -> kind.group(1))
                .toList();
        assertThat(kinds)
                .hasSizeGreaterThan(30)
                .allMatch(
                        kind -> cases.stream().anyMatch(one -> one.body().contains("{'" + kind + "':")), "has a case");
    }

    @Test
    void noSearchWorksLongWithoutCheckingIn() throws InterruptedException, ExecutionException {
        List<Future<String>> complaints = new ArrayList<>();
        try (ExecutorService threads = Executors.newFixedThreadPool(8)) {
            for (Case one : cases) {
                for (String options : List.of("", "'disabled_techniques': '*', "))
                    complaints.add(threads.submit(() -> complaintAbout(
                            options + one.name(), "{" + options + one.body().substring(1))));
            }
        }
        List<String> found = new ArrayList<>();
        for (Future<String> complaint : complaints) found.add(complaint.get());
        assertThat(found).filteredOn(complaint -> !complaint.isEmpty()).isEmpty();
    }

    /** Empty if there is none. */
    private static String complaintAbout(String name, String body) throws IOException {
        long gap = 0;
        for (int run = 0; run < RUNS; run++) {
            gap = longestGapIn(new SearchBody(body.replace('\'', '"').getBytes(StandardCharsets.UTF_8)));
            if (gap < LONGEST_GAP_NANOS) return "";
        }
        return gap / MILLI + " ms in " + name;
    }

    private static long longestGapIn(SearchBody body) throws IOException {
        SearchContext task = new SearchContext(body, 0, SearchContext.ANY_AGE, false, null, null);
        IndexRef index = new IndexRef("items", rig.catalog.index().uuid(), 1, null);
        List<OpenShard> shards = List.of(new OpenShard(0, index, rig.schema, view.reader()));
        LuceneSearch node = new LuceneSearch(new MemoryLedger(8L << 30));
        Stopwatch watch = new Stopwatch();
        try {
            RequestWork.reportingTo(
                    watch::checkAndHold,
                    () -> node.search(task, shards, Share.WHOLE, body.request().countLimit(), watch));
        } catch (CancellationException _) {
            // It has been followed for long enough.
        }
        watch.lap();
        return watch.longest;
    }

    private static final class Stopwatch implements CancellationCheck {
        private final long start = THREADS.getCurrentThreadCpuTime();
        private long last = start;
        private long longest;
        private long readAtNanos = System.nanoTime();

        void lap() {
            long now = THREADS.getCurrentThreadCpuTime();
            longest = Math.max(longest, now - last);
            last = now;
        }

        @Override
        public void check() {
            // A thread's time is too dear to read at every check.
            if (System.nanoTime() - readAtNanos < MILLI) return;
            readAtNanos = System.nanoTime();
            lap();
            if (last - start > FOLLOWED_NANOS) throw new CancellationException();
        }
    }
}
