package io.sluice.rest.search;

import io.sluice.capacity.Cancellable;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.id.ShardId;
import io.sluice.id.Token;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.IndexTarget;
import io.sluice.rest.RestRequest;
import io.sluice.runtime.Clock;
import io.sluice.runtime.Moment;
import io.sluice.search.answer.Answer;
import io.sluice.search.answer.AnswerStyle;
import io.sluice.search.answer.SearchInputs;
import io.sluice.search.gather.Preference;
import io.sluice.search.gather.Renewal;
import io.sluice.search.gather.ResolvedSearch;
import io.sluice.search.message.IndexRef;
import io.sluice.search.message.SearchContext;
import io.sluice.search.message.ShardRef;
import io.sluice.search.serve.DocumentLookup;
import io.sluice.write.Outcome;
import io.sluice.write.route.WriteRouter;
import io.sluice.write.route.WriteRouter.Item;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/** One attempt to read a request's documents from copies. It is a search with no query, whose shards each name some ids. */
public final class CopyReading {
    /** The items of one shard, and their places among all. */
    private record Wanted(IndexMetadata index, ShardId shard, List<String> ids, List<Integer> places) {}

    private final Searches searches;
    private final SearchParameters parameters;
    private final boolean hasFallback;
    private final Preference preference;
    private final Token presented;
    private final Moment started = Moment.now(Clock.SYSTEM);
    private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
    private volatile SearchInputs inputs = SearchInputs.NONE;

    CopyReading(Searches searches, SearchParameters parameters, boolean hasFallback) {
        this.searches = searches;
        this.parameters = parameters;
        this.hasFallback = hasFallback;
        this.preference = Preference.parse(parameters.request().param("preference"));
        this.presented = Objects.requireNonNullElse(parameters.request().token(), Token.EMPTY);
    }

    /** It must complete before any name is looked up. */
    public CompletableFuture<?> begin() {
        return searches.catalogLag(parameters).thenAccept(lag -> inputs = new SearchInputs(lag, Token.EMPTY));
    }

    public CompletableFuture<IndexTarget> lookUp(IndexResolver names, String name) {
        return names.single(name, parameters.scope(), parameters.maxStaleness());
    }

    /** Whether an item's failure should fail this attempt, since the next may do better. */
    public boolean givesWayFor(SluiceException failure) {
        return hasFallback && StaleFallback.isRefusal(failure);
    }

    /** An item fails only with its own shard, unless the whole request is at fault. */
    public CompletableFuture<WriteRouter.Results> read(List<Item> items) {
        Map<ShardId, Wanted> byShard = new LinkedHashMap<>();
        for (int place = 0; place < items.size(); place++) {
            Item item = items.get(place);
            Wanted wanted = byShard.computeIfAbsent(
                    item.shard(), shard -> new Wanted(item.index(), shard, new ArrayList<>(), new ArrayList<>()));
            wanted.ids().add(item.operation().id());
            wanted.places().add(place);
        }
        Outcome[] outcomes = new Outcome[items.size()];
        return Cancellable.map(
                read(List.copyOf(byShard.values()), outcomes),
                _ -> new WriteRouter.Results(Arrays.asList(outcomes), seen()));
    }

    private CompletableFuture<Void> read(List<Wanted> shards, Outcome[] outcomes) {
        if (shards.isEmpty()) return CompletableFuture.completedFuture(null);
        ResolvedSearch search = searchOf(shards);
        CompletableFuture<Answer> answer = searches.service()
                .answers()
                .to(search, new AnswerStyle(false, false, false, false, parameters.namesStaleness(), null));
        searches.refreshes().hastenFor(search, answer);
        CompletableFuture<Map<Wanted, SluiceException>> failures =
                Cancellable.recover(Cancellable.map(answer, found -> take(found, shards, outcomes)), failure -> {
                    Map<Wanted, SluiceException> all = new LinkedHashMap<>();
                    shards.forEach(shard -> all.put(shard, Errors.explain(failure)));
                    return CompletableFuture.completedFuture(all);
                });
        return Cancellable.then(failures, failed -> {
            List<CompletableFuture<Void>> again = new ArrayList<>();
            failed.forEach((shard, cause) -> {
                // Only a search that needs every shard waits for a copy that is about to come. An overload is not added
                // to.
                if (shards.size() > 1 && cause.status() != 429) again.add(read(List.of(shard), outcomes));
                else shard.places().forEach(place -> outcomes[place] = new Outcome.Failed(cause));
            });
            return CompletableFuture.allOf(again.toArray(CompletableFuture<?>[]::new));
        });
    }

    /** Returns the shards that the answer lacks. */
    private Map<Wanted, SluiceException> take(Answer answer, List<Wanted> shards, Outcome[] outcomes) {
        parameters.request().memory().add(answer.gathered().sizeBytes());
        Map<Integer, List<Outcome>> byRank = new HashMap<>();
        answer.gathered().aggregations().forEach(part -> DocumentLookup.decode(part, byRank));
        byRank.forEach((rank, found) -> {
            List<Integer> places = shards.get(rank).places();
            for (int i = 0; i < places.size(); i++) outcomes[places.get(i)] = found.get(i);
        });
        answers.add(answer.restingOn(inputs));
        Map<Wanted, SluiceException> lacking = new LinkedHashMap<>();
        answer.gathered()
                .missing()
                .forEach(it -> lacking.put(shards.get(it.shard().rank()), it.failure()));
        return lacking;
    }

    private ResolvedSearch searchOf(List<Wanted> shards) {
        RestRequest request = parameters.request();
        List<ShardRef> refs = new ArrayList<>(shards.size());
        for (Wanted wanted : shards) {
            IndexMetadata index = wanted.index();
            refs.add(new ShardRef(
                    new IndexRef(index.name(), index.uuid(), index.mappingVersion(), null),
                    wanted.shard().number(),
                    refs.size(),
                    index.seqNoIn(presented, wanted.shard().number()),
                    null,
                    wanted.ids()));
        }
        long maxAgeMillis = SwitchedTokens.maxAgeMillis(
                parameters.maxStaleness().toMillis(),
                presented,
                shards.stream().map(Wanted::index),
                searches.resolver().cached());
        return new ResolvedSearch(
                new SearchContext(
                        Renewal.NOTHING,
                        started.wallMillis(),
                        maxAgeMillis,
                        false,
                        null,
                        null,
                        false,
                        request.caller()),
                refs,
                preference,
                shards.size() > 1,
                parameters.timeout(Renewal.NOTHING.request()),
                started,
                request.memory());
    }

    private Token seen() {
        Token seen = Token.EMPTY;
        if (parameters.request().token() == null) return seen;
        for (Answer answer : answers)
            seen = seen.merge(answer.asPremises().seen().coveredBy(answer.catalogVersion()));
        return seen;
    }

    /** Call it once all is read. */
    public AnswerAge age() {
        return AnswerAge.of(answers);
    }
}
