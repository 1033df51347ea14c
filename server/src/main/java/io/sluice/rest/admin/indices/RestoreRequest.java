package io.sluice.rest.admin.indices;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.GlobalState;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.id.Uuids;
import io.sluice.indices.IndexExpression;
import io.sluice.indices.metadata.Bodies;
import io.sluice.indices.metadata.HintMistakes;
import io.sluice.indices.metadata.IndexSettings;
import io.sluice.json.Json;
import io.sluice.mapping.analysis.MeteredPattern;
import io.sluice.snapshot.SnapshotContent;
import io.sluice.snapshot.Snapshots;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Which of a snapshot's indices to restore, and as what. */
final class RestoreRequest {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final int MAX_NAME_LENGTH = 1_000;

    private final IndexExpression indices;
    private final UnaryOperator<String> indexNames;
    private final UnaryOperator<String> aliasNames;
    private final boolean withAliases;
    private final boolean withGlobalState;
    private final IndexSettings settings;
    private final List<String> ignoredSettings;

    RestoreRequest(ObjectNode body) {
        SnapshotBodies.check(
                body,
                "restore",
                "rename_pattern",
                "rename_replacement",
                "rename_alias_pattern",
                "rename_alias_replacement",
                "include_aliases",
                "index_settings",
                "ignore_index_settings");
        indices = SnapshotBodies.indices(body);
        indexNames = renaming(body, "rename_pattern", "rename_replacement");
        aliasNames = renaming(body, "rename_alias_pattern", "rename_alias_replacement");
        withAliases = SnapshotBodies.flag(body, "include_aliases", true);
        withGlobalState = SnapshotBodies.flag(body, "include_global_state", false);
        settings = IndexSettings.parse(body.path("index_settings"));
        HintMistakes.refuse(settings);
        ignoredSettings = SnapshotBodies.words(body, "ignore_index_settings");
    }

    /** What is to be restored beside the indices. */
    GlobalState globalState(SnapshotContent content) {
        if (!withGlobalState) return GlobalState.NONE;
        if (content.globalState() != null) return content.globalState();
        throw new SluiceException(
                400,
                "snapshot_restore_exception",
                "the snapshot was taken without the cluster's templates, scripts and pipelines. Leave out [include_global_state] to restore only its indices.");
    }

    /** The new indices. It may compile analyzers. */
    List<Snapshots.Restored> choose(SnapshotContent content, long nowMillis) {
        SortedMap<String, IndexMetadata> held = new TreeMap<>();
        content.indices().forEach(index -> held.put(index.metadata().name(), index.metadata()));
        Set<String> chosen = indices.indices(new Catalog("", 0, held, List.of())).stream()
                .map(IndexMetadata::name)
                .collect(Collectors.toSet());
        if (chosen.isEmpty() && globalState(content).isEmpty())
            throw new SluiceException(
                    404, "index_not_found_exception", "the snapshot has no index that matches " + indices.parts());
        return content.indices().stream()
                .filter(source -> chosen.contains(source.metadata().name()))
                .map(source -> new Snapshots.Restored(source, restored(source.metadata(), nowMillis)))
                .toList();
    }

    private IndexMetadata restored(IndexMetadata source, long nowMillis) {
        ObjectNode aliases = Json.object();
        if (withAliases)
            source.aliases().forEachEntry((name, options) -> {
                String renamed = aliasNames.apply(name);
                JsonNode other = aliases.replace(renamed, options);
                if (other != null && !other.equals(options))
                    throw SluiceException.illegalArgument("[rename_alias_pattern] gives the name [" + renamed + "] to ["
                            + name + "] and to another alias of [" + source.name() + "] with other options");
            });
        IndexMetadata index = source.copy(indexNames.apply(source.name()), Uuids.next(RANDOM), nowMillis)
                .withAliases(aliases);
        if (index.closed() && !index.unfinished()) index = index.withClosed(false);
        return (index.name().equals(source.name()) ? settings : settings.andNoSchedule(index))
                .andDefaultsFor(index, ignoredSettings)
                .update(index, false);
    }

    private static UnaryOperator<String> renaming(ObjectNode body, String patternField, String replacementField) {
        if (!body.hasNonNull(patternField) && !body.hasNonNull(replacementField)) return UnaryOperator.identity();
        String replacement = Bodies.text(body, replacementField);
        try {
            return new MeteredPattern(Bodies.text(body, patternField), 0).replacingAll(replacement, MAX_NAME_LENGTH);
        } catch (IllegalArgumentException e) {
            throw SluiceException.illegalArgument(
                    "[" + patternField + "] and [" + replacementField + "] are invalid: " + e.getMessage());
        }
    }
}
