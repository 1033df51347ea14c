package io.sluice.check.load;

import io.sluice.check.history.Event;
import io.sluice.check.load.Http.Answer;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Points a list at one item after another, and at once searches with a {@code terms} lookup of that list, which no refresh has shown. */
final class LookupStory {
    private static final int ITEMS = 32;
    private static final long PAUSE_MILLIS = 300;

    private final StoryContext context;
    private final String index;

    LookupStory(StoryContext context) {
        this.context = context;
        index = context.name("lookups");
    }

    void run() {
        context.create(index, "'mappings': {'properties': {'item': {'type': 'keyword'}}}");
        Map<String, String> items =
                IntStream.range(0, ITEMS).boxed().collect(Collectors.toMap(String::valueOf, _ -> "{}"));
        while (!context.insert(context.anyNode(), index, items)) {
            if (!context.pauseUnlessEnding(PAUSE_MILLIS)) return;
        }
        context.insist("POST", "/" + index + "/_refresh", "");
        String query = "{'terms': {'_id': {'index': '%s', 'id': 'list', 'path': 'item'}}}".formatted(index);
        for (int version = 1; context.pauseUnlessEnding(PAUSE_MILLIS); version++) {
            String item = String.valueOf(version % ITEMS);
            // The version keeps an earlier try that lands late from undoing it.
            context.insist(
                    "PUT",
                    "/" + index + "/_doc/list?version_type=external_gte&version=" + version,
                    "{'item': '" + item + "'}");
            Answer answer = StoryContext.search(context.anyNode(), index, query);
            if (answer.ok())
                context.history.add(new Event.Lookup(
                        answer.call(),
                        item,
                        List.copyOf(StoryContext.marks(answer).keySet())));
        }
    }
}
