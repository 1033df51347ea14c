package io.sluice.job.byquery;

import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.id.ShardId;
import io.sluice.job.JobRun;
import io.sluice.memory.MemoryClaim;
import io.sluice.write.Document;
import io.sluice.write.MatchPage;
import io.sluice.write.PublishedMatches;
import io.sluice.write.message.ShardReply;
import io.sluice.write.route.RequestAge;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One pass over the matches that all of a job's shards have chosen. One thread at a time uses it, and waits in it. */
final class MatchListing {
    /** What a part of the list is meant to hold, however many shards there are. */
    static final int PART_MATCHES = 65_536;

    /** Each shard parses its own copy of the query, so a long one goes to a few at a time. All at once could never find room. */
    private static final int MOST_BYTES_ASKED = 8 << 20;

    private final JobMeans means;
    private final List<MatchSource> sources;
    private final long id = ThreadLocalRandom.current().nextLong();

    /** Each source's first answer, by its place, until they are listed. */
    private final SortedMap<Integer, ShardReply.Chosen> pages = new TreeMap<>();

    /** The sources that have more to give, by their places. */
    private final SortedMap<Integer, ShardListing> shards = new TreeMap<>();

    private final RewrittenMatches rewritten = new RewrittenMatches();

    /**
     * What a listing needs in order to outlast a primary.
     *
     * @param notes counts what it keeps of the matches that it has given
     * @param given gives those matches again
     */
    record Patience(MemoryClaim notes, Supplier<Stream<ListedMatch>> given, BooleanSupplier isWanted) {}

    private final Map<Integer, FirstChoice> firstChoices = new TreeMap<>();

    /** How many of each source's {@link FirstChoice} have not been listed, by its place. */
    private final Map<Integer, Integer> unlisted = new TreeMap<>();

    private final long total;

    /** Has every shard choose before anything is written, so that a query that one refuses changes nothing. */
    MatchListing(JobMeans means, QueryOrder order, List<MatchSource> sources, RequestAge age) {
        this.means = means;
        this.sources = sources;
        // The first page is short, since the request waits for it.
        var paging = new PublishedMatches.Paging(
                id, Math.min(QueryJob.FEW_MATCHES, Math.ceilDiv(PART_MATCHES, Math.max(1, sources.size()))));
        boolean deletes = order.verb() == QueryOrder.Verb.DELETE;
        SortedMap<Integer, PublishedMatches> questions = new TreeMap<>();
        for (MatchSource source : sources)
            questions.put(
                    questions.size(),
                    source.chosen() != null
                            ? new PublishedMatches.Numbered(paging, source.chosen())
                            : new PublishedMatches.OfQuery(
                                    paging, order.query(), source.filter(), order.startMillis(), deletes));
        ask(questions, age)
                .forEach((source, pending) -> pages.put(source, JobMeans.reply(pending, ShardReply.Chosen.class)));
        pages.forEach((source, first) ->
                shards.put(source, new ShardListing(Objects.requireNonNull(questions.get(source)), first)));
        for (int source : pages.keySet()) {
            FirstChoice first = sources.get(source).first();
            if (first == null && order.verb() == QueryOrder.Verb.UPDATE)
                first = FirstChoice.of(Objects.requireNonNull(pages.get(source)));
            if (first == null) continue;
            firstChoices.put(source, first);
            unlisted.put(source, first.total());
        }
        total = pages.entrySet().stream()
                .mapToLong(page -> Math.max(page.getValue().page().total(), unlisted.getOrDefault(page.getKey(), 0)))
                .sum();
    }

    long total() {
        return total;
    }

    /** The sources, each bound to the numbers of its matches. Call it before {@link #next}. */
    List<MatchSource> numberedSources() {
        return pages.entrySet().stream()
                .map(page ->
                        sources.get(page.getKey()).keepingTo(page.getValue().matches()))
                .toList();
    }

    /** The sources, each with its {@link FirstChoice}. Call it before {@link #next}. */
    List<MatchSource> boundedSources() {
        return pages.entrySet().stream()
                .map(page -> sources.get(page.getKey()).boundedBy(FirstChoice.of(page.getValue())))
                .toList();
    }

    /** The next part, or none at the end. It throws if a primary has lost its choice. */
    List<ListedMatch> next() {
        return next(new Patience(MemoryClaim.uncounted(), Stream::empty, () -> false));
    }

    /** The same, but such a shard is asked for the rest if that can be done. */
    List<ListedMatch> next(Patience patience) {
        while (!shards.isEmpty() || rewritten.size() > 0) {
            List<ListedMatch> part = shards.isEmpty() || rewritten.size() >= PART_MATCHES
                    ? rewritten.takeExcept(patience.given().get())
                    : nextPages(patience);
            part.forEach(match -> unlisted.computeIfPresent(match.source(), (_, left) -> left - 1));
            if (!part.isEmpty()) return part;
        }
        return nextLost();
    }

    private boolean isTooNew(ListedMatch match) {
        FirstChoice first = firstChoices.get(match.source());
        return first != null && first.isOlderThan(match.document());
    }

    /** What the query found at first and no longer finds has been written or deleted since. */
    private List<ListedMatch> nextLost() {
        List<ListedMatch> part = new ArrayList<>();
        for (Map.Entry<Integer, Integer> left : unlisted.entrySet()) {
            if (means.indexOf(sources.get(left.getKey()).shard()) == null) continue;
            int count = Math.clamp(left.getValue(), 0, PART_MATCHES - part.size());
            part.addAll(Collections.nCopies(count, ListedMatch.lostIn(left.getKey())));
            left.setValue(left.getValue() - count);
        }
        return part;
    }

    /** The shards alternate, so that each round keeps them all busy. */
    private List<ListedMatch> nextPages(Patience patience) {
        fetchPages(patience);
        List<Iterator<ListedMatch>> left = new ArrayList<>();
        shards.forEach((source, shard) -> {
            List<ListedMatch> sure = new ArrayList<>();
            for (Document document : shard.take(patience.notes())) {
                ListedMatch match = new ListedMatch(source, document);
                if (isTooNew(match)) continue;
                if (shard.mayRepeat(document)) rewritten.add(match);
                else sure.add(match);
            }
            left.add(sure.iterator());
        });
        shards.values().removeIf(ShardListing::isOver);
        List<ListedMatch> part = new ArrayList<>();
        while (!left.isEmpty()) {
            left.removeIf(page -> !page.hasNext());
            left.forEach(page -> part.add(page.next()));
        }
        return part;
    }

    private void fetchPages(Patience patience) {
        pages.clear();
        SortedMap<Integer, PublishedMatches> questions = new TreeMap<>();
        shards.forEach((source, shard) -> {
            PublishedMatches question = shard.question(Math.ceilDiv(PART_MATCHES, shards.size()));
            if (question != null) questions.put(source, question);
        });
        SortedMap<Integer, CompletableFuture<ShardReply>> replies = ask(questions, RequestAge.NONE);
        shards.keySet().removeIf(source -> questions.containsKey(source) && !replies.containsKey(source));
        replies.forEach((source, pending) -> awaitPage(Objects.requireNonNull(shards.get(source)), pending, patience));
        if (shards.values().stream().anyMatch(ShardListing::isLost)) JobRun.sleep(JobMeans.RETRY_MILLIS);
    }

    private static void awaitPage(ShardListing shard, CompletableFuture<ShardReply> pending, Patience patience) {
        try {
            shard.onPage(JobMeans.reply(pending, ShardReply.Chosen.class).page());
        } catch (SluiceException e) {
            // A listing from the start needs no room for what to leave out.
            if (shard.isLost() && e.status() == 413) throw new SluiceException(503, MatchPage.LOST, e.reason());
            boolean passes = JobMeans.passes(e) || e.type().equals(MatchPage.LOST);
            if (!passes || !patience.isWanted().getAsBoolean() || !shard.onLost()) throw e;
        }
    }

    /** An index that has been deleted has no matches. */
    private SortedMap<Integer, CompletableFuture<ShardReply>> ask(
            SortedMap<Integer, PublishedMatches> questions, RequestAge age) {
        SortedMap<Integer, CompletableFuture<ShardReply>> replies = new TreeMap<>();
        Queue<CompletableFuture<?>> underWay = new ArrayDeque<>();
        questions.forEach((source, question) -> {
            ShardId shard = sources.get(source).shard();
            IndexMetadata index = means.indexOf(shard);
            if (index == null) return;
            while (underWay.size() > MOST_BYTES_ASKED / question.costBytes())
                underWay.remove().exceptionally(_ -> null).join();
            CompletableFuture<ShardReply> reply = means.router().find(index, shard, question, age);
            replies.put(source, reply);
            underWay.add(reply);
        });
        return replies;
    }
}
