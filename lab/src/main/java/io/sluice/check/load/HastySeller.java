package io.sluice.check.load;

import io.sluice.check.load.Http.Answer;
import java.util.function.Predicate;

/** Stays with a node that answers and soon leaves one that does not, so that most failovers have changes to replay. */
final class HastySeller {
    private final StoryContext context;
    private final String index;
    private Http node;

    HastySeller(StoryContext context, String index) {
        this.context = context;
        this.index = index;
        node = context.anyNode();
    }

    Answer insist(String method, String path, String body, Predicate<Answer> done) {
        return context.insist(
                other -> {
                    Answer answer = StoryContext.send(
                            node.withPatience(OfferShopper.PATIENCE), method, "/" + index + "/" + path, body);
                    if (!done.test(answer)) node = other;
                    return answer;
                },
                done);
    }
}
