package io.sluice.job.branch;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.binary.Encoder;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.indices.metadata.AliasChanges;
import io.sluice.indices.metadata.Bodies;
import io.sluice.indices.metadata.IndexSettings;
import io.sluice.indices.metadata.Setting;
import io.sluice.json.Json;
import io.sluice.schema.Records;
import org.jspecify.annotations.Nullable;

/**
 * What a rewind or a clone is to make.
 *
 * @param instantMillis null for a clone
 * @param body the request's {@code settings} and {@code aliases}
 */
record BranchOrder(
        String sourceName,
        String sourceUuid,
        int shards,
        String target,
        @Nullable Long instantMillis,
        ObjectNode body) {
    /** The new index, given a copy of the source. It may compile analyzers. */
    IndexMetadata shape(IndexMetadata copy) {
        IndexSettings asked = IndexSettings.parse(body.path("settings"));
        JsonNode askedShards = asked.values().get(Setting.SHARDS);
        if (askedShards != null && !askedShards.isNull() && askedShards.asInt() != shards)
            throw SluiceException.illegalArgument("the number of target shards (" + askedShards.asInt()
                    + ") must be the same as the number of source shards (" + shards + ")");
        IndexMetadata index = (copy.closed() ? copy.withClosed(false) : copy).withAliases(Json.object());
        return asked.filter(name -> !name.equals("index." + Setting.SHARDS))
                .andNoSchedule(index)
                .update(IndexSettings.reapplied(index), false);
    }

    AliasChanges aliases() {
        return AliasChanges.forNewIndex(target, Bodies.anyObject(body.path("aliases"), "aliases"));
    }

    String description() {
        return instantMillis == null
                ? "clone [" + sourceName + "] to [" + target + "]"
                : "rewind [" + sourceName + "] to " + Instants.print(instantMillis) + " as [" + target + "]";
    }

    /** No two jobs may have the same order, so a nonce follows it. */
    byte[] toBytes(long nonce) {
        return Records.write(this, Encoder.message()).fixedLong(nonce).toBytes();
    }

    static BranchOrder fromBytes(byte[] bytes) {
        return Records.fromBytes(bytes, BranchOrder.class);
    }
}
