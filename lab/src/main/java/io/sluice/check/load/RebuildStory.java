package io.sluice.check.load;

import io.sluice.check.history.Event;
import io.sluice.check.load.Http.Answer;
import io.sluice.error.Failures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rebuilds an index into another number of shards, again and again, while a feed writes to its alias. */
final class RebuildStory {
    private static final int ITEMS = 600;
    private static final int CHANGES_IN_A_BULK = 20;

    private final StoryContext context;
    private final RandomGenerator random;
    private final String alias;

    /** The last acknowledged version of each id. Versions are external, so that a late try changes nothing. */
    private final Map<Integer, Long> versions = new TreeMap<>();

    private final Map<Integer, String> sources = new TreeMap<>();

    RebuildStory(StoryContext context, RandomGenerator random) {
        this.context = context;
        this.random = random;
        alias = context.name("rebuilt") + "-in";
    }

    void run() {
        String source = alias.substring(0, alias.lastIndexOf('-'));
        context.create(
                source,
                "'settings': {'number_of_shards': 2, 'gc_deletes': '1d'},"
                        + " 'mappings': {'properties': {'price': {'type': 'long'}, 'title': {'type': 'text'}}}");
        write(IntStream.range(0, ITEMS).boxed().toList());
        for (int generation = 0; !context.ending(); generation++) {
            String from = source;
            String target = context.name("rebuilt");
            int shards = List.of(3, 1, 2).get(generation % 3);
            var switched = CompletableFuture.runAsync(
                    () -> context.rebuild(from, target, alias, shards, /* hasty= */ false), Thread::startVirtualThread);
            while (!switched.isDone() && !context.ending()) {
                write(random.ints(CHANGES_IN_A_BULK, 0, ITEMS)
                        .distinct()
                        .boxed()
                        .toList());
                StoryContext.pause(50);
            }
            Failures.await(switched);
            context.delete(source);
            compare(target);
            source = target;
        }
        context.delete(source);
    }

    /** Most change only a price, which is done in place. */
    private void write(List<Integer> ids) {
        StringBuilder lines = new StringBuilder();
        for (int id : ids) {
            long version = versions.merge(id, 2L, Long::sum);
            if (random.nextInt(6) == 0) sources.remove(id);
            else sources.put(id, "{'title':'edition %d','price':%d}".formatted(version / 8, random.nextInt(1_000)));
            lines.append(lines(id, version, sources.get(id)));
        }
        context.insist(
                node -> bulk(node, lines.toString()),
                answer -> IntStream.range(0, ids.size())
                        .allMatch(item -> answer.ok()
                                && (answer.item(item).has("result")
                                        || answer.callOfItem(item).status() == 409)));
    }

    private Answer bulk(Http node, String lines) {
        return StoryContext.send(node, "POST", "/" + alias + "/_bulk?require_alias=true", lines);
    }

    private static String lines(int id, long version, @Nullable String source) {
        String target = "{'_id': '%d', 'routing': '%s', 'version': %d, 'version_type': 'external'}"
                .formatted(id, routing(id), version);
        return source == null ? "{'delete': " + target + "}\n" : "{'index': " + target + "}\n" + source + "\n";
    }

    private static String routing(int id) {
        return "seller-" + id % 37;
    }

    /** First it sends every id a write that is one version too old, which a document or its delete marker must keep out. */
    private void compare(String target) {
        bulk(
                context.anyNode(),
                versions.entrySet().stream()
                        .map(last -> lines(last.getKey(), last.getValue() - 1, "{}"))
                        .collect(Collectors.joining()));
        context.insist("POST", "/" + target + "/_refresh", "");
        Answer all = context.insist("POST", "/" + target + "/_search", "{'size': 10000, 'version': true}");
        List<String> unexpected = all.body()
                .at("/hits/hits")
                .valueStream()
                .map(hit -> String.join(
                        " ",
                        hit.path("_id").asText(),
                        hit.path("_routing").asText(),
                        hit.path("_version").asText(),
                        hit.path("_source").toString().replace('"', '\'')))
                .collect(Collectors.toCollection(ArrayList::new));
        List<String> missing = new ArrayList<>();
        sources.forEach((id, source) -> {
            String expected = id + " " + routing(id) + " " + versions.get(id) + " " + source;
            if (!unexpected.remove(expected)) missing.add(expected);
        });
        context.history.add(new Event.Rebuilt(all.call(), target, missing, unexpected));
    }
}
