package io.sluice.thin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.traffic.Assortment;
import io.sluice.bench.traffic.Marketplace;
import io.sluice.bench.traffic.Part;
import io.sluice.bench.traffic.Search;
import io.sluice.bench.traffic.SearchStream;
import io.sluice.bench.traffic.UpdateStream;
import io.sluice.bench.traffic.Write;
import io.sluice.index.KeptShard;
import io.sluice.index.ShardView;
import io.sluice.index.Unmapped;
import io.sluice.index.document.Amendment;
import io.sluice.index.document.StoredDocument;
import io.sluice.json.Json;
import io.sluice.mapping.analysis.Analyzers;
import io.sluice.memory.MemoryLedger;
import io.sluice.search.lucene.LuceneSearch;
import io.sluice.search.lucene.OpenShard;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.NodeQuery.Share;
import io.sluice.search.message.NodeResult;
import io.sluice.search.message.SearchBodies;
import io.sluice.search.message.SearchBody;
import io.sluice.search.message.SearchContext;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Plays one replica's seconds back to back: each has its updates, a refresh, and its searches of the whole catalog. */
@Command(
        name = "bench/thin",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Times whole-catalog searches on one full-size shard, in one process.")
public final class ThinRig implements Callable<Integer> {
    private static final int UPDATES_PER_SECOND = 62;
    private static final int SEARCHES_PER_SECOND = 133;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final IndexRef INDEX = new IndexRef("thin", "thin", 1, null);

    @Parameters(description = "Where indices are kept. One that is missing is built.")
    private Path home;

    @Option(names = "--catalog", description = "${COMPLETION-CANDIDATES}")
    private Assortment catalog = Assortment.STANDARD;

    @Option(names = "--listings")
    private int count = 31_000_000;

    @Option(names = "--warm-up", description = "Seconds of traffic before the timing starts.")
    private int warmUp = 30;

    @Option(names = "--seconds", description = "Seconds of traffic to time.")
    private int seconds = 30;

    @Option(names = "--never-repeat", description = "Make each search unlike any other.")
    private boolean neverRepeat;

    @Option(names = "--kinds", split = ",", description = "Run only these of the searches.")
    private Set<Costs.Kind> kinds = EnumSet.allOf(Costs.Kind.class);

    @Option(names = "--with", description = "A JSON object whose keys replace those of each search.")
    private String with = "{}";

    @Option(names = "--check-every", description = "Check one in so many timed answers against plain Lucene.")
    private int checkEvery = 20;

    @Option(names = "--reindex", description = "Index a listing again for a new price or stock count.")
    private boolean reindex;

    @Option(names = "--amended", description = "Changes of price and stock to make first. A day has 4,000,000.")
    private int amended;

    @Option(names = "--seed", description = "Of the searches and updates.")
    private long seed = 1;

    private final MemoryLedger memory = MemoryLedger.forWholeHeap();
    private final SearchBodies bodies = new SearchBodies(memory);
    private final LuceneSearch lucene = new LuceneSearch(memory);
    private final Costs costs = new Costs();
    /** After those of the index as it was built. */
    private long seqNo = 1L << 32;

    private long timed;

    private record Answered(Costs.Kind kind, SearchBody body, NodeResult nodeResult) {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ThinRig())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        ThinListings listings = new ThinListings(new Marketplace(catalog, 1, count, 1));
        Path folder = home.resolve(catalog.name().toLowerCase(Locale.ROOT) + "-" + count);
        if (!Files.exists(folder)) {
            System.out.println("Building " + folder);
            ThinIndex.build(listings, folder);
        }
        Iterator<Write> writes = Stream.generate(new UpdateStream(listings.market, new Part(0, 1), 1, seed)::nextBulk)
                .flatMap(List::stream)
                .iterator();
        SearchStream searches = new SearchStream(listings.market, SearchStream.Mix.CATALOG, neverRepeat, seed, 0);
        try (KeptShard shard = new KeptShard(folder, Analyzers.KEYWORD)) {
            shard.writer.delete(ThinIndex.OUTDATED);
            for (int left = amended; left > 0; ) {
                Write write = writes.next();
                if (!isPartial(write)) continue;
                apply(write, listings, shard);
                if (--left % 100_000 == 0) shard.refresh().close();
            }
            for (int second = -warmUp; second < seconds; second++) {
                for (int i = 0; i < UPDATES_PER_SECOND; i++) apply(writes.next(), listings, shard);
                try (ShardView view = shard.refresh()) {
                    OpenShard open = new OpenShard(0, INDEX, listings.schema, view.reader());
                    search(searches, open, second >= 0).parallelStream().forEach(answer -> check(answer, open));
                    if (second == seconds - 1) describe(open);
                }
            }
        }
        costs.print();
        return 0;
    }

    private void apply(Write write, ThinListings listings, KeptShard shard) throws IOException {
        StoredDocument header = listings.header(Integer.toString(write.item()), write.item(), ++seqNo);
        if (write.kind() == Write.Kind.DELETE) {
            shard.writer.delete(header.id());
            return;
        }
        if (isPartial(write) && !reindex) {
            shard.writer.amend(header.id(), null, new Amendment(2, seqNo, 1, List.of(listings.edit(write))));
            return;
        }
        var fields = listings.fields(Write.of(write.item(), write.run(), write.number(), Write.Kind.WHOLE));
        shard.writer.put(Unmapped.document(header.id(), header.routing(), 1, seqNo, 1, header.source()), fields, false);
    }

    private static boolean isPartial(Write write) {
        return write.kind() == Write.Kind.PRICE || write.kind() == Write.Kind.STOCK;
    }

    /** Returns the answers to check. */
    private List<Answered> search(SearchStream searches, OpenShard shard, boolean timing) throws IOException {
        List<Answered> answers = new ArrayList<>();
        for (int i = 0; i < SEARCHES_PER_SECOND; i++) {
            Search search = searches.next();
            Costs.Kind kind = Costs.Kind.of(search);
            if (!kinds.contains(kind)) continue;
            byte[] json = Json.toBytes(
                    ((ObjectNode) ThinListings.parse(search.body())).setAll((ObjectNode) ThinListings.parse(with)));
            long start = THREADS.getCurrentThreadCpuTime();
            SearchBody body = bodies.parse(json);
            SearchContext task = new SearchContext(body, 0, SearchContext.ANY_AGE, true, null, null);
            NodeResult found = lucene.search(
                            task,
                            List.of(shard),
                            Share.FETCH_LATER,
                            body.request().countLimit(),
                            () -> {})
                    .nodeResult();
            if (!timing) continue;
            costs.timed(kind, THREADS.getCurrentThreadCpuTime() - start);
            if (++timed % checkEvery == 0) answers.add(new Answered(kind, body, found));
        }
        return answers;
    }

    private void check(Answered answer, OpenShard shard) {
        try {
            costs.checked(
                    answer.kind(),
                    new PlainAnswer(shard.schema(), shard.reader(), answer.body()).check(answer.nodeResult()));
        } catch (IOException | AssertionError e) {
            throw new AssertionError(
                    "wrong answer to " + new String(answer.body().bytes(), StandardCharsets.UTF_8), e);
        }
    }

    private void describe(OpenShard shard) {
        System.out.printf(
                "%d listings and %d deleted in %d segments; searches %s%n",
                shard.reader().numDocs(),
                shard.reader().numDeletedDocs(),
                shard.reader().leaves().size(),
                neverRepeat ? "never repeat" : "repeat");
    }
}
