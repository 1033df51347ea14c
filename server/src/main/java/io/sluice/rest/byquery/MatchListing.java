package io.sluice.rest.byquery;

import io.sluice.binary.Formats;
import io.sluice.catalog.IndexMetadata;
import io.sluice.id.ShardId;
import io.sluice.write.PublishedMatches;
import io.sluice.write.message.ShardReply;
import io.sluice.write.route.Age;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** One pass over the matches that all of a job's shards have chosen. One thread at a time uses it, and waits in it. */
final class MatchListing {
    /** What a part of the list is meant to hold, however many shards there are. */
    static final int PART_MATCHES = 65_536;

    private final JobMeans means;
    private final List<MatchSource> sources;
    private final long id = ThreadLocalRandom.current().nextLong();

    /** The latest page of each source that has more to give, by its place. */
    private SortedMap<Integer, ShardReply.Chosen> pages;

    /** How many of each source's {@link FirstChoice} have not been listed, by its place. */
    private final Map<Integer, Integer> unlisted = new TreeMap<>();

    private final long total;
    private boolean begun;

    /** Has every shard choose before anything is written, so that a query that one refuses changes nothing. */
    MatchListing(JobMeans means, QueryOrder order, List<MatchSource> sources, Age age) {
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
        pages = ask(questions, age);
        for (int source : pages.keySet()) {
            FirstChoice first = sources.get(source).first();
            if (first != null) unlisted.put(source, first.total());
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

    /** The next part, or none at the end. */
    List<ListedMatch> next() {
        while (!pages.isEmpty()) {
            List<ListedMatch> part = nextPages();
            part.removeIf(this::isTooNew);
            part.forEach(match -> unlisted.computeIfPresent(match.source(), (_, left) -> left - 1));
            if (!part.isEmpty()) return part;
        }
        // Release 0.4.0 would try to write a match that has no id.
        return Formats.atLevelTwo() ? nextLost() : List.of();
    }

    private boolean isTooNew(ListedMatch match) {
        FirstChoice first = sources.get(match.source()).first();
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
    private List<ListedMatch> nextPages() {
        if (begun) {
            pages.values().removeIf(chosen -> chosen.page().next() == 0);
            var paging = new PublishedMatches.Paging(id, Math.ceilDiv(PART_MATCHES, Math.max(1, pages.size())));
            SortedMap<Integer, PublishedMatches> questions = new TreeMap<>();
            pages.forEach((source, chosen) -> questions.put(
                    source, new PublishedMatches.Further(paging, chosen.page().next())));
            pages = ask(questions, Age.NONE);
        }
        begun = true;
        List<ListedMatch> part = new ArrayList<>();
        List<Map.Entry<Integer, ShardReply.Chosen>> left = new ArrayList<>(pages.entrySet());
        for (int i = 0; !left.isEmpty(); i++) {
            int place = i;
            left.removeIf(page -> page.getValue().page().documents().size() == place);
            left.forEach(page -> part.add(new ListedMatch(
                    page.getKey(), page.getValue().page().documents().get(place))));
        }
        return part;
    }

    /** An index that has been deleted has no matches. */
    private SortedMap<Integer, ShardReply.Chosen> ask(SortedMap<Integer, PublishedMatches> questions, Age age) {
        SortedMap<Integer, CompletableFuture<ShardReply>> replies = new TreeMap<>();
        questions.forEach((source, question) -> {
            ShardId shard = sources.get(source).shard();
            IndexMetadata index = means.indexOf(shard);
            if (index != null) replies.put(source, means.router().find(index, shard, question, age));
        });
        SortedMap<Integer, ShardReply.Chosen> answers = new TreeMap<>();
        replies.forEach((source, pending) -> answers.put(source, JobMeans.reply(pending, ShardReply.Chosen.class)));
        return answers;
    }
}
