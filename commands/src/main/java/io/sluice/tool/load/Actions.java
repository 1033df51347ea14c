package io.sluice.tool.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import io.sluice.tool.load.BulkSender.Action;
import org.jspecify.annotations.Nullable;

/** Writes the actions of a bulk. */
final class Actions {
    private Actions() {}

    static Action index(Item item, boolean winsTies) {
        if (item.hasLeastVersion()) return index(item, options(item, item.routing(), item.leastVersion(), true));
        return index(item, options(item, item.routing(), item.version(), winsTies));
    }

    /** For an id that this load has not written. */
    static Action indexFirst(Item item) {
        if (!item.yields()) return index(item, item.replacesLoaded());
        return index(
                item, options(item, item.routing(), item.version(), false).put("version_type", "external_initial"));
    }

    /** The index counts on from the version that it has. */
    static Action replace(Item item) {
        return index(item, options(item, item.routing(), null, false));
    }

    private static Action index(Item item, ObjectNode options) {
        return action(item, Json.object().set("index", options) + "\n" + item.source() + "\n");
    }

    /** It names the index, since an alias may refuse the key. A document of a later version is left alone. */
    static Action delete(Item item, String index, @Nullable String routing, long version) {
        ObjectNode options = options(item, routing, item.version() == null ? null : version, true);
        // A delete with a version would create its index again if that has gone. This option stops that, and asks
        // nothing else of a delete.
        options.put("require_alias", true);
        return action(item, Json.object().set("delete", options.put("_index", index)) + "\n");
    }

    private static ObjectNode options(Item item, @Nullable String routing, @Nullable Long version, boolean winsTies) {
        ObjectNode options = Json.object().put("_id", item.id());
        if (routing != null) options.put("routing", routing);
        if (version != null)
            options.put("version", version).put("version_type", winsTies ? "external_gte" : "external");
        return options;
    }

    private static Action action(Item item, String text) {
        return new Action(item.line(), item.idKind() == Item.IdKind.MADE_UP ? null : item.id(), text);
    }
}
