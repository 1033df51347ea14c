package io.sluice.sim;

import io.sluice.check.history.Event;
import io.sluice.error.Failures;
import io.sluice.error.SluiceException;
import io.sluice.index.ShardView;
import io.sluice.index.document.StoredDocument;
import io.sluice.index.document.StoredDocuments;
import io.sluice.write.Outcome;
import io.sluice.write.route.WriteRouter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/** What the simulated clients saw, in the checker's terms. A call that never ends is recorded as having had no answer. */
final class Recorder {
    interface ItemListener {
        void onAnswer(int position, Event.Call call, @Nullable Outcome outcome);
    }

    private final World world;
    private final List<Event> events = new ArrayList<>();
    private final Set<Runnable> unanswered = new LinkedHashSet<>();
    private long lastMicros;
    private boolean finished;

    Recorder(World world) {
        this.world = world;
    }

    /** It rises with each call, so that events within one millisecond keep their order. */
    long now() {
        lastMicros = Math.max(lastMicros + 1, world.now() * 1000);
        return lastMicros;
    }

    void add(Event event) {
        if (!finished) events.add(event);
    }

    /** A call that ends now, with that failure or none. */
    Event.Call call(LuceneNode.Run run, long start, @Nullable Throwable failure) {
        if (failure == null) return call(run, start, 200, "");
        return Failures.unwrap(failure) instanceof SluiceException refusal
                ? call(run, start, refusal.status(), refusal.type() + ": " + refusal.reason())
                : call(run, start, 500, failure.toString());
    }

    /** Tells the listener once how the request went. The future completes after that, and never fails. */
    <T> CompletableFuture<Event.Call> watch(
            LuceneNode.Run run, Supplier<CompletableFuture<T>> request, BiConsumer<Event.Call, @Nullable T> listener) {
        long start = now();
        Runnable giveUp = () -> listener.accept(call(run, start, Event.NO_ANSWER, ""), null);
        unanswered.add(giveUp);
        return request.get().handle((result, failure) -> {
            Event.Call call = call(run, start, failure);
            if (!finished && unanswered.remove(giveUp)) world.requireNoFailure(() -> listener.accept(call, result));
            return call;
        });
    }

    /** Completes with whether every item was written. */
    CompletableFuture<Boolean> execute(
            LuceneNode.Run run, List<WriteRouter.Item> items, WriteRouter.Refresh refresh, ItemListener listener) {
        AtomicBoolean written = new AtomicBoolean();
        return watch(run, () -> run.writes.execute(items, refresh, WriteRouter.MAX_WAIT), (call, results) -> {
                    for (int i = 0; i < items.size(); i++) {
                        Outcome outcome =
                                results == null ? null : results.outcomes().get(i);
                        listener.onAnswer(i, callOf(call, outcome), outcome);
                    }
                    written.set(
                            results != null && results.outcomes().stream().allMatch(Outcome.Written.class::isInstance));
                })
                .thenApply(_ -> written.get());
    }

    List<Event> finish() {
        unanswered.forEach(Runnable::run);
        finished = true;
        return events;
    }

    static List<StoredDocument> documents(ShardView view, Query query) throws IOException {
        IndexSearcher searcher = new IndexSearcher(view.reader());
        searcher.setQueryCache(null);
        StoredDocuments stored = new StoredDocuments(view.reader());
        List<StoredDocument> found = new ArrayList<>();
        for (ScoreDoc hit : searcher.search(query, view.reader().maxDoc() + 1).scoreDocs)
            found.add(stored.read(hit.doc, true));
        return found;
    }

    /** Of a field's doc values, which a change in place reaches by another way than the source. */
    static long sum(ShardView view, String field) throws IOException {
        long sum = 0;
        for (LeafReaderContext leaf : view.reader().leaves()) {
            SortedNumericDocValues values = DocValues.getSortedNumeric(leaf.reader(), field);
            Bits live = leaf.reader().getLiveDocs();
            for (int doc = 0; doc < leaf.reader().maxDoc(); doc++) {
                if ((live == null || live.get(doc)) && values.advanceExact(doc)) sum += values.nextValue();
            }
        }
        return sum;
    }

    private Event.Call call(LuceneNode.Run run, long start, int status, String error) {
        return new Event.Call(run.view.localNode(), start, now(), status, error);
    }

    private static Event.Call callOf(Event.Call whole, @Nullable Outcome outcome) {
        BiFunction<Integer, String, Event.Call> with =
                (status, error) -> new Event.Call(whole.node(), whole.start(), whole.end(), status, error);
        return switch (outcome) {
            case Outcome.Conflict _ -> with.apply(409, "version_conflict");
            case Outcome.Missing _ -> with.apply(404, "document_missing");
            case Outcome.Failed(SluiceException cause) ->
                with.apply(cause.status(), cause.type() + ": " + cause.reason());
            case null, default -> whole;
        };
    }
}
