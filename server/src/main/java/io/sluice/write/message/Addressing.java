package io.sluice.write.message;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.Rebuild;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.source.Wildcards;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How a batch of writes found its index. The sender's catalog may be old, or may have changed while the batch waited, so
 * the primary looks again.
 *
 * @param catalogVersion the sender's. A primary that knows less must not refuse the batch.
 * @param copy if the batch is a rebuild's
 */
public record Addressing(
        long catalogVersion,
        List<Alias> aliases,
        List<View> views,
        @Nullable CopyStep copy) {
    public static final Addressing BY_NAME = new Addressing(0, List.of(), List.of());

    /** The type of a refusal after which the sender looks the alias up again. */
    public static final String ALIAS_CHANGED = "alias_changed_exception";

    public Addressing(long catalogVersion, List<Alias> aliases, List<View> views) {
        this(catalogVersion, aliases, views, null);
    }

    public static Addressing of(long catalogVersion, CopyStep copy) {
        return new Addressing(catalogVersion, List.of(), List.of(), copy);
    }

    /** An alias as the sender knew it. */
    public record Alias(String name, @Nullable String routing) {
        /** The index must have that alias. */
        public static Alias of(IndexMetadata index, String name) {
            return new Alias(
                    name, index.aliases().path(name).path("index_routing").textValue());
        }

        private boolean leadsTo(IndexMetadata index, Catalog catalog) {
            IndexMetadata written = catalog.writeIndexOf(name);
            return written != null && written.uuid().equals(index.uuid()) && equals(of(index, name));
        }
    }

    /**
     * A name or pattern that decided which documents were chosen, and the index's aliases that match it, with their filters and
     * other options as the sender knew them. There may be none, and they need not take writes.
     */
    public record View(String name, String options) {
        public static View of(IndexMetadata index, String name) {
            SortedMap<String, JsonNode> matching = new TreeMap<>();
            if (index.aliases().has(name)) matching.put(name, index.aliases().get(name));
            else
                index.aliases().forEachEntry((alias, options) -> {
                    if (Wildcards.matches(name, alias)) matching.put(alias, options);
                });
            // The node that took the alias from a client may hold its numbers in other types than those that read it
            // back.
            return new View(
                    name,
                    Json.parse(Json.toBytes(Json.object().setAll(matching))).toString());
        }

        private boolean shows(IndexMetadata index) {
            return equals(of(index, name));
        }
    }

    /** Why the catalog, which must have that index, forbids the batch, or null. An alias comes first, as it may lead on to an index that takes writes. */
    public @Nullable SluiceException refusalBy(Catalog catalog, String indexUuid) {
        IndexMetadata index = Objects.requireNonNull(catalog.byUuid(indexUuid));
        Rebuild rebuild = catalog.rebuildInto(indexUuid);
        if (copy != null)
            return rebuild != null && rebuild.job() == copy.job()
                    ? null
                    : SluiceException.rejected("the rebuild has ended");
        for (Alias alias : aliases) {
            if (!alias.leadsTo(index, catalog)) return changed(alias.name());
        }
        for (View view : views) {
            if (!view.shows(index)) return changed(view.name());
        }
        return rebuild == null ? index.writeRefusal() : Rebuild.takesNoWrites(index);
    }

    /** For an index whose aliases a switch took after that version. They may have been moved back, but a reindex must learn that the target misses its copies. */
    public @Nullable SluiceException refusalSince(long version, Catalog catalog) {
        // A restored index may have the number from another cluster.
        if (version >= catalog.version()) return null;
        return aliases.isEmpty() || catalogVersion > version
                ? null
                : changed(aliases.getFirst().name());
    }

    /** Why gets must look their name up again, or null. Since a switch, the index that an alias has left may be out of date. */
    public @Nullable SluiceException readRefusalBy(Catalog catalog, String indexUuid) {
        IndexMetadata index = catalog.byUuid(indexUuid);
        if (index != null && index.region() != null && !index.region().leads())
            return index.region().refusal(index.name());
        if (index == null || catalog.version() < catalogVersion) return null;
        for (Alias alias : aliases) {
            if (!index.aliases().has(alias.name())) return changed(alias.name());
        }
        return null;
    }

    private static SluiceException changed(String alias) {
        return new SluiceException(
                429,
                ALIAS_CHANGED,
                "the alias [" + alias + "] changed while this item or an earlier one was on its way");
    }

    static Addressing readFrom(Decoder in) {
        return new Addressing(
                in.number(),
                in.list(_ -> new Alias(in.string(), in.optional(Decoder::string))),
                in.list(_ -> new View(in.string(), in.string())),
                in.optional(CopyStep::readFrom));
    }

    void writeTo(Encoder out) {
        out.number(catalogVersion)
                .list(
                        aliases,
                        (alias, _) -> out.string(alias.name()).optional(alias.routing(), (key, _) -> out.string(key)))
                .list(views, (view, _) -> out.string(view.name()).string(view.options()))
                .optional(copy, CopyStep::writeTo);
    }
}
