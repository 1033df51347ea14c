package io.sluice.rest.guard;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.source.SourceFilter;
import java.util.List;

/** The parts of a request's and an answer's body that go into the audit log. */
final class AuditedBody {
    private static final SourceFilter OF_REQUEST = including("""
            name id ids username owner expiration max_staleness role_descriptors cluster indices index alias aliases
            actions source.index dest.index rename_pattern rename_replacement to level persistent transient commands
            leader_index keep_jobs""");

    private static final SourceFilter OF_ANSWER =
            including("id task acknowledged created updated deleted invalidated_api_keys");

    /** Not its filter, which is a query, nor its routing keys. */
    private static final List<String> OF_ALIAS =
            List.of("index", "indices", "alias", "aliases", "is_write_index", "must_exist");

    /** A request may be padded at will. What it has changed is listed whole all the same. */
    private static final int MAX_REQUEST_CHARS = 32 << 10;

    private AuditedBody() {}

    private static SourceFilter including(String names) {
        return new SourceFilter(true, List.of(names.split("\\s+", -1)), List.of());
    }

    /** Members are left out by their place, since a user's name for an alias or a role may be any word. */
    static ObjectNode ofRequest(byte[] body) {
        ObjectNode kept = partsOf(body, OF_REQUEST);
        retainInEach(kept.path("aliases"), OF_ALIAS);
        kept.path("actions").forEach(action -> retainInEach(action, OF_ALIAS));
        retainInEach(kept.path("role_descriptors"), List.of("cluster", "indices", "index"));
        String text = kept.toString();
        return text.length() > MAX_REQUEST_CHARS
                ? Json.object().put("request_cut", text.substring(0, MAX_REQUEST_CHARS))
                : named("request", kept);
    }

    static ObjectNode ofAnswer(byte[] body) {
        return named("result", partsOf(body, OF_ANSWER));
    }

    private static void retainInEach(JsonNode members, List<String> names) {
        for (JsonNode member : members) {
            if (member instanceof ObjectNode object) object.retain(names);
        }
    }

    private static ObjectNode named(String name, ObjectNode parts) {
        return parts.isEmpty() ? parts : Json.object().set(name, parts);
    }

    private static ObjectNode partsOf(byte[] body, SourceFilter parts) {
        try {
            if (body.length > 0 && Json.parse(parts.apply(body)) instanceof ObjectNode json) return json;
        } catch (RuntimeException _) {
            // The body is not the JSON that it should be, and the handler says so.
        }
        return Json.object();
    }
}
