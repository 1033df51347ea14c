package io.sluice.rest.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.rest.RestResponse;
import io.sluice.search.answer.Answer;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The age of a response that is made from the answers of searches, and is not one itself.
 *
 * @param stalenessMillis what it must say, or null if none of them accepted an older state
 * @param limit how old it may grow
 */
public record AnswerAge(@Nullable Long stalenessMillis, Answer.AgeLimit limit) {
    static final String FIELD = "staleness_millis";

    /** Call it once all are there. */
    static AnswerAge of(Collection<Answer> answers) {
        List<Answer> all = List.copyOf(answers);
        long[] limits = all.stream().mapToLong(Answer::ageLimitMillis).toArray();
        Long stated = null;
        for (int i = 0; i < limits.length; i++) {
            if (all.get(i).style().staleness()) stated = Math.max(stated == null ? 0 : stated, limits[i]);
        }
        return new AnswerAge(stated, () -> {
            for (int i = 0; i < limits.length; i++) {
                SluiceException tooOld = all.get(i).tooOld(limits[i]);
                if (tooOld != null) return tooOld;
            }
            return null;
        });
    }

    /** A response that states this age, and is refused if it has outgrown that when it is about to leave. */
    RestResponse respond(int status, ObjectNode reply) {
        if (stalenessMillis != null) reply.put(FIELD, stalenessMillis);
        return RestResponse.json(status, reply).withLastCheck(() -> {
            SluiceException tooOld = limit.passed();
            return tooOld == null ? null : CompletableFuture.failedFuture(tooOld);
        });
    }
}
