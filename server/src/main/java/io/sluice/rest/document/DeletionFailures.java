package io.sluice.rest.document;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.rest.Errors;
import io.sluice.rest.RestResponse;
import org.jspecify.annotations.Nullable;

/** What went wrong after a {@code _delete_by_query} had chosen its documents, and the status that follows from it. */
final class DeletionFailures {
    private static final int CONFLICT = 409;

    private final ArrayNode listed = Json.MAPPER.createArrayNode();
    private int highestStatus = 200;

    /** Of those that are not conflicts. */
    private @Nullable SluiceException worst;

    void add(String index, @Nullable String id, SluiceException cause) {
        listed.addObject()
                .put("index", index)
                .put("id", id)
                .put("status", cause.status())
                .set("cause", Errors.cause(cause));
        highestStatus = Math.max(highestStatus, cause.status());
        if (cause.status() != CONFLICT && (worst == null || cause.status() > worst.status())) worst = cause;
    }

    boolean isEmpty() {
        return listed.isEmpty();
    }

    /**
     * A 4xx says that nothing was deleted. Only a conflict's does not, since OpenSearch's clients act on that status. They read its
     * body as counts, so it alone has no {@code error}.
     */
    RestResponse answer(ObjectNode counts, boolean deletedAny) {
        counts.set("failures", listed);
        int status = deletedAny && worst != null ? Math.max(503, highestStatus) : highestStatus;
        if (worst == null || status == CONFLICT) return RestResponse.json(status, counts);
        return RestResponse.json(
                status, Errors.body(worst).put("status", status).setAll(counts));
    }
}
