package io.sluice.check.load;

import io.sluice.check.history.Event;
import io.sluice.check.load.Http.Answer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Deletes ids by the thousand from an index that remembers deletes for an hour, and tries to bring them back. */
final class DeletionStory {
    private static final int DELETES_PER_BULK = 80;
    private static final int REVIVALS_PER_BULK = 10;

    private final StoryContext context;
    private final RandomGenerator random;
    private final String index;
    private final List<String> deleted = new ArrayList<>();

    DeletionStory(StoryContext context, RandomGenerator random) {
        this.context = context;
        this.random = random;
        index = context.name("deletes");
    }

    void run() {
        context.create(index, "'settings': {'gc_deletes': '1h'}");
        Instant anHour = Instant.now().plus(Duration.ofMinutes(55));
        while (!context.ending() && Instant.now().isBefore(anHour)) {
            List<String> ids = Stream.generate(() -> context.name("doc"))
                    .limit(DELETES_PER_BULK)
                    .toList();
            Answer answer = bulk(ids, "{'delete': {'_id': '%s', 'version': 9, 'version_type': 'external'}}\n");
            for (int i = 0; i < ids.size(); i++) {
                if (answer.item(i).has("result")) deleted.add(ids.get(i));
            }
            if (!deleted.isEmpty()) revive();
            StoryContext.pause(500);
        }
    }

    private void revive() {
        List<String> ids = Stream.generate(() -> Traffic.any(deleted, random))
                .limit(REVIVALS_PER_BULK)
                .toList();
        Answer answer = bulk(ids, "{'index': {'_id': '%s', 'version': 5, 'version_type': 'external'}}\n{}\n");
        for (int i = 0; i < ids.size(); i++)
            context.history.add(new Event.Forbidden(answer.callOfItem(i), Event.Ban.NEWER_DELETE, ids.get(i)));
    }

    private Answer bulk(List<String> ids, String lines) {
        String body = ids.stream().map(lines::formatted).collect(Collectors.joining());
        return StoryContext.send(context.anyNode(), "POST", "/" + index + "/_bulk", body);
    }
}
