package io.sluice.catalog;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.format.Keys;
import io.sluice.format.Stored;
import io.sluice.runtime.Fibers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads and uploads definitions and attachments, for one read or one change of the catalog. For fibers only. */
final class DefinitionObjects {
    private static final int AT_ONCE = 32;

    private final Fibers fibers;
    private final Requests requests;
    /** A change that loses a race is tried again, and its uploads are good for as long as the fence stays. */
    private final Map<Draft, Definition> uploaded = new HashMap<>();

    private final Map<DraftAttachment, Attachment> attached = new HashMap<>();

    private record DraftAttachment(long fence, Attachment attachment) {}

    private record Draft(
            long fence, String indexUuid, Definition definition, int replicas, Definition.@Nullable Id previous) {}

    DefinitionObjects(Fibers fibers, Requests requests) {
        this.fibers = fibers;
        this.requests = requests;
    }

    /** Null if it is not in the bucket. */
    @Nullable
    Definition read(String indexUuid, Definition.Id id) {
        String key = key(indexUuid, id);
        BlobStore.Blob blob = requests.get(key);
        if (blob == null) return null;
        Definition definition =
                fibers.call(() -> Stored.of(key, blob, Definition::decode).value());
        if (!definition.id().equals(id)) throw new CorruptDataException(key + " holds " + definition.id());
        return definition;
    }

    /** The catalog with whole definitions in place of their ids. Those that {@code known} has are not read again. One that is damaged or missing stops only its own index. */
    Catalog fill(Catalog stored, Function<String, @Nullable Definition> known) {
        Catalog partly = stored.withDefinitions(index -> {
            Definition old = known.apply(index.uuid());
            Definition named = index.definition();
            return old != null && old.id().equals(named.id()) ? old : named;
        });
        return replace(partly, Definition::isReference, index -> {
            Definition.Id id = index.definition().id();
            String cause = key(index.uuid(), id) + " is missing from the bucket";
            try {
                Definition found = read(index.uuid(), id);
                if (found != null) return found;
            } catch (CorruptDataException e) {
                cause = e.getMessage();
            }
            return index.definition()
                    .damaged("the settings and mapping of [" + index.name() + "] cannot be read: " + cause);
        });
    }

    /** The catalog with its new definitions and attachments in the bucket, and tagged. */
    Catalog upload(Catalog changed, Catalog old) {
        uploadLeaders(changed, old);
        return replace(withAttachmentsUploaded(changed), definition -> !definition.isUploaded(), index -> {
            IndexMetadata before = old.byUuid(index.uuid());
            Definition.Id previous = before == null || !before.definition().isUploaded()
                    ? null
                    : before.definition().id();
            Draft draft = new Draft(changed.fence(), index.uuid(), index.definition(), index.replicas(), previous);
            Definition earlier = uploaded.get(draft);
            if (earlier != null) return earlier;
            Definition tagged = index.definition().tagged(fibers.random().nextLong(1, Long.MAX_VALUE));
            var change = new DefinitionChange(Math.max(0, fibers.wallMillis()), index.replicas(), previous);
            requests.putWhole(
                    key(index.uuid(), tagged.id()), BlobStore.Body.of(fibers.call(() -> change.encodeAfter(tagged))));
            uploaded.put(draft, tagged);
            return tagged;
        });
    }

    /** A followed index has its leader's definitions under their own ids, since the leader's log records name those. */
    private void uploadLeaders(Catalog changed, Catalog old) {
        List<IndexMetadata> redefined = changed.indicesNotIn(old).stream()
                .filter(index -> index.region() != null && index.definition().isUploaded())
                .filter(index -> {
                    IndexMetadata before = old.byUuid(index.uuid());
                    return before == null
                            || !before.definition()
                                    .id()
                                    .equals(index.definition().id());
                })
                .toList();
        fibers.map(redefined, AT_ONCE, index -> {
            requests.putWhole(
                    key(index.uuid(), index.definition().id()),
                    BlobStore.Body.of(fibers.call(index.definition()::encode)));
            return index;
        });
    }

    private Catalog withAttachmentsUploaded(Catalog changed) {
        List<Attachment> all = new ArrayList<>(changed.extensions().attachments());
        all.replaceAll(attachment -> {
            byte[] object = attachment.object();
            if (object == null) return attachment;
            return attached.computeIfAbsent(new DraftAttachment(changed.fence(), attachment), _ -> {
                Attachment tagged = attachment.uploadedAs(fibers.random().nextLong(1, Long.MAX_VALUE));
                requests.putWhole(tagged.key(), BlobStore.Body.of(object));
                return tagged;
            });
        });
        return changed.with(changed.extensions().withAttachments(all));
    }

    private Catalog replace(Catalog catalog, Predicate<Definition> due, Function<IndexMetadata, Definition> request) {
        List<IndexMetadata> indices = catalog.indices().values().stream()
                .filter(index -> due.test(index.definition()))
                .toList();
        if (indices.isEmpty()) return catalog;
        return catalog.with(catalog.table()
                .with(fibers.map(indices, AT_ONCE, index -> index.with(request.apply(index))), List.of()));
    }

    static String key(String indexUuid, Definition.Id id) {
        return Keys.definition(indexUuid, id.version(), id.tag());
    }
}
