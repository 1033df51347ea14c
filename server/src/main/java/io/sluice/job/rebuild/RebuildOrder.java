package io.sluice.job.rebuild;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.JobEntry;
import io.sluice.catalog.Rebuild;
import io.sluice.error.SluiceException;
import io.sluice.indices.metadata.AliasChanges;
import io.sluice.indices.metadata.Blueprint;
import io.sluice.indices.metadata.Bodies;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.indices.metadata.IndexLifecycle;
import io.sluice.indices.metadata.IndexSettings;
import io.sluice.indices.metadata.MovedFilters;
import io.sluice.indices.metadata.PassedSettings;
import io.sluice.indices.metadata.Setting;
import io.sluice.json.Json;
import io.sluice.mapping.Schema;
import io.sluice.mapping.analysis.Edition;
import io.sluice.schema.Records;
import io.sluice.write.FirstSeqNo;
import io.sluice.write.Lineage;
import io.sluice.write.rebuild.RebuildIndices;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;

/**
 * What a request to rebuild, split or shrink an index asks for, and what that does to the catalog.
 *
 * @param body as for a new index
 */
public record RebuildOrder(
        Kind kind, String source, String sourceUuid, String target, String targetUuid, ObjectNode body) {
    /** Of its task. */
    public static final String ACTION = "indices:admin/rebuild";

    /** A split or shrink keeps the mapping, ends by itself, and moves no alias. Its target is closed until it is whole. */
    public enum Kind {
        REBUILD,
        SPLIT,
        SHRINK;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public static RebuildOrder decode(byte[] bytes) {
        return Records.fromBytes(bytes, RebuildOrder.class);
    }

    public byte[] encode() {
        return Records.toBytes(this);
    }

    public String description() {
        return kind.label() + " from [" + source + "] to [" + target + "]";
    }

    /** The name of an index has no space, but may have brackets. */
    public static String sourceIn(String description) {
        int start = description.indexOf(" [") + 2;
        return description.substring(start, description.indexOf("] ", start));
    }

    public static String targetIn(String description) {
        return description.substring(description.lastIndexOf(" [") + 2, description.length() - 1);
    }

    public boolean repeats(RebuildOrder earlier) {
        return kind == earlier.kind && target.equals(earlier.target) && (body.isEmpty() || body.equals(earlier.body));
    }

    /** The catalog with the target and its rebuild, or a 4xx. It refuses now what the switch would refuse. */
    public Catalog begin(Catalog catalog, long job, IndexLifecycle lifecycle) {
        if (catalog.rebuild(job) != null) return catalog;
        IndexMetadata from = fitSource(catalog);
        Blueprint asked = asked();
        IndexMetadata index = FirstSeqNo.beyond(from, successorOf(from, asked));
        index = kind == Kind.REBUILD ? Lineage.descend(from, index) : Lineage.branch(from, index);
        checkShards(from.shards(), index.shards());
        if (kind != Kind.REBUILD) index = index.withClosed(true);
        Catalog next = lifecycle
                .add(catalog, index, AliasChanges.forNewIndex(target, Json.object()))
                .with(Rebuild.begun(job, sourceUuid, targetUuid, asked.aliases().toString()));
        lifecycle.requireStorable(
                catalog, finish(next, Objects.requireNonNull(RebuildIndices.of(next, job)), kind == Kind.REBUILD));
        return next;
    }

    private IndexMetadata fitSource(Catalog catalog) {
        IndexMetadata from = catalog.byUuid(sourceUuid);
        if (from == null) throw SluiceException.indexNotFound(source);
        SluiceException closed = from.closedRefusal();
        if (closed != null) throw closed;
        catalog.requireNoRebuild(from);
        return from;
    }

    private Blueprint asked() {
        if (kind == Kind.REBUILD)
            return Blueprint.read(Bodies.object(body, "rebuild", "settings", "mappings", "aliases"));
        Blueprint asked = Blueprint.read(Bodies.object(body, "resize_request", "settings", "aliases"));
        if (asked.settings().values().containsKey(Setting.SHARDS)) return asked;
        if (kind == Kind.SPLIT)
            throw SluiceException.illegalArgument("index.number_of_shards is required for split operations");
        return new Blueprint(asked.settings().with(Setting.SHARDS, "1"), asked.mappings(), asked.aliases());
    }

    /** What is not asked for is as in the source. So no template applies: even what it only adds would change answers. */
    IndexMetadata successorOf(IndexMetadata from, Blueprint asked) {
        return PassedSettings.keeping(asked.settings(), defined(from, asked));
    }

    private IndexMetadata defined(IndexMetadata from, Blueprint asked) {
        IndexSettings settings = PassedSettings.atTheStart(from, asked.settings());
        boolean inheritsMappings = !body.hasNonNull("mappings");
        Function<Edition, IndexMetadata> make = edition -> settings.newIndex(
                target,
                targetUuid,
                System.currentTimeMillis(),
                inheritsMappings ? from.mappings() : asked.mappings(),
                edition,
                inheritsMappings ? Schema::ofInherited : Schema::ofNew);
        // An index has one edition, and what it takes from the source must mean what it did there.
        List<String> binding = new ArrayList<>();
        if (inheritsMappings && OldReadings.inMappings(from.mappings())) binding.add("mappings");
        settings.values().forEach((name, value) -> {
            if (name.startsWith("analysis.")
                    && !asked.settings().values().containsKey(name)
                    && OldReadings.inSetting(name, value)) binding.add("index." + name);
        });
        Edition inherited = Edition.of(from.settings());
        if (binding.isEmpty() || inherited.includes(Edition.SINCE_0_4)) return make.apply(Edition.NEWEST);
        try {
            return make.apply(inherited);
        } catch (SluiceException _) {
            // Unless this throws too, only the edition is in the way.
            var _ = make.apply(Edition.NEWEST);
            throw SluiceException.illegalArgument("[" + target + "] would take " + binding + " from [" + source
                    + "], which a release before 0.4.0 created and reads in its own way, and so cannot have newer types or analyzers."
                    + " Give those in the rebuild's body too, and they are read as in a new index");
        }
    }

    private void checkShards(int from, int to) {
        if (kind == Kind.SPLIT && (to <= from || to % from != 0))
            throw SluiceException.illegalArgument("the number of source shards [" + from
                    + "] must be less than and a factor of [" + to + "]. A _rebuild takes any number");
        if (kind == Kind.SHRINK && (to >= from || from % to != 0))
            throw SluiceException.illegalArgument("the number of source shards [" + from
                    + "] must be more than and a multiple of [" + to + "]. A _rebuild takes any number");
    }

    /** Opens the target and gives it its own aliases, and perhaps those of the source. */
    public static Catalog finish(Catalog catalog, RebuildIndices rebuildIndices, boolean movesAliases) {
        IndexMetadata source = rebuildIndices.source();
        IndexMetadata target = rebuildIndices.target();
        // Its aliases would lead to an open index.
        SluiceException closed = source.closedRefusal();
        if (movesAliases && closed != null) throw closed;
        Catalog next = catalog;
        if (movesAliases && Lineage.of(target).equals(Lineage.NONE)) {
            target = Lineage.adopt(source, target);
            next = next.with(target);
        }
        // A history begins here, and only a new definition makes an idle shard notice.
        if (target.closed() || target.retentionMillis() > 0) next = next.with(target.withClosed(false));
        ObjectNode own =
                (ObjectNode) Json.parse(rebuildIndices.rebuild().aliases().getBytes(StandardCharsets.UTF_8));
        ObjectNode aliases = Json.object();
        if (movesAliases && !source.aliases().isEmpty()) {
            MovedFilters.requireSameMeaning(source, target.name(), own);
            aliases.setAll(source.aliases());
            next = next.with(CatalogEditor.changeable(source).withAliases(Json.object()));
        }
        aliases.setAll(own);
        return AliasChanges.forNewIndex(target.name(), aliases).apply(next);
    }

    /** Throws a 400 for the target of a split or shrink that is under way. */
    public static void requireMayOpen(IndexMetadata index, Catalog catalog) {
        Rebuild rebuild = catalog.rebuildInto(index.uuid());
        if (rebuild == null) return;
        JobEntry.Created created = catalog.job(rebuild.job()).created().get(index.name());
        if (created == null || !created.open())
            throw SluiceException.illegalArgument(
                    "index [" + index.name() + "] is still being filled, and opens by itself once it is whole");
    }
}
