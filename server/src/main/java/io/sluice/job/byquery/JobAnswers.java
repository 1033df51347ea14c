package io.sluice.job.byquery;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.failure.Errors;
import io.sluice.json.Json;
import io.sluice.write.JobCounts;
import io.sluice.write.JobCounts.Mishap;
import java.util.Comparator;
import java.util.List;

/** A job's counts in OpenSearch's shapes. */
record JobAnswers(QueryOrder order, JobProgress progress, double rate) {
    private static final int CONFLICT = 409;

    ObjectNode status() {
        JobCounts counts = progress.counts();
        long handled = Math.max(progress.done, counts.written() + counts.conflicts() + counts.noops());
        ObjectNode status = Json.object()
                .put("total", Math.min(progress.total, order.maxDocs()))
                .put("updated", counts.updated())
                .put("created", counts.created())
                .put("deleted", counts.deleted())
                .put("batches", Math.ceilDiv(handled, order.batchSize()))
                .put("version_conflicts", counts.conflicts())
                .put("noops", counts.noops());
        status.putObject("retries").put("bulk", progress.retries).put("search", 0);
        status.put("throttled_millis", progress.throttledMillis).put("requests_per_second", rate);
        if (progress.cancelled) status.put("canceled", "by user request");
        return status.put("throttled_until_millis", 0);
    }

    /** The {@code response} and any {@code error} of its task, and the {@code status} for a client that waits. */
    ObjectNode result() {
        JobCounts counts = progress.counts();
        ObjectNode result = Json.object();
        ObjectNode response = result.putObject("response")
                .put("took", Math.max(0, System.currentTimeMillis() - order.startMillis()))
                .put("timed_out", false);
        ArrayNode failures = response.<ObjectNode>setAll(status()).putArray("failures");
        for (Mishap failure : counts.failures())
            failures.addObject()
                    .put("index", failure.index())
                    .put("id", failure.id())
                    .put("status", failure.cause().status())
                    .set("cause", Errors.cause(failure.cause()));
        List<SluiceException> causes =
                counts.failures().stream().map(Mishap::cause).toList();
        int status = causes.stream().mapToInt(SluiceException::status).max().orElse(200);
        SluiceException worst = causes.stream()
                .filter(cause -> cause.status() != CONFLICT)
                .max(Comparator.comparingInt(SluiceException::status))
                .orElse(null);
        // Clients act on a conflict's status and read its body as counts, so it alone has no error.
        if (worst != null) status = statusOfFailure(status, counts);
        if (worst != null && status != CONFLICT)
            result.set("error", Errors.body(worst).get("error"));
        return result.put("status", status);
    }

    /** A 4xx says that nothing was changed. Clients repeat a 503 by themselves, which only a deletion can bear. */
    private int statusOfFailure(int highest, JobCounts counts) {
        boolean changed = counts.written() > 0 || progress.createdAnIndex;
        if (order.verb() == QueryOrder.Verb.DELETE) return changed ? Math.max(503, highest) : highest;
        return changed || highest >= 500 ? 500 : highest;
    }
}
