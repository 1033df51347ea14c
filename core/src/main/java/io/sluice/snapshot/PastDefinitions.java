package io.sluice.snapshot;

import io.sluice.binary.CorruptDataException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.catalog.Definition;
import io.sluice.catalog.DefinitionChange;
import io.sluice.catalog.IndexMetadata;
import io.sluice.format.Keys;
import io.sluice.format.Stored;
import io.sluice.history.RewindPlan;
import io.sluice.runtime.Fibers;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Reads the definitions that a rewind's source has had. For fibers only. */
record PastDefinitions(Fibers fibers, Requests requests, IndexMetadata source) {
    private static final int AT_ONCE = 16;
    private static final Comparator<Definition.Id> BY_VERSION = Comparator.comparingLong(Definition.Id::version);

    /** Gives the target the definitions that the records name, and returns the source as it was, under a version of its own. */
    IndexMetadata lend(List<RewindPlan.Found> ways, long instantMillis, String targetUuid) {
        List<Definition.Id> named = ways.stream()
                .flatMap(way -> way.mappings().stream())
                .map(id -> new Definition.Id(id.version(), id.tag()))
                .distinct()
                .sorted(BY_VERSION)
                .toList();
        var _ = fibers.map(named, AT_ONCE, id -> copy(id, targetUuid));
        Definition.Id id = inForceAt(instantMillis, named.getLast());
        Definition then = read(id, Definition::decode);
        return source.with(fibers.call(() -> then.with(id.version() + 1, then.origin())))
                .withReplicas(changeOf(id).map(DefinitionChange::replicas).orElse(source.replicas()));
    }

    /** A change that no write has followed is in no history. As with writes, they count up to the first that is stamped later. */
    private Definition.Id inForceAt(long instantMillis, Definition.Id lastNamed) {
        Definition.Id found = lastNamed;
        Definition.Id id = oneFromAfter(instantMillis, lastNamed);
        while (id != null && id.version() > lastNamed.version()) {
            DefinitionChange change = changeOf(id).orElse(null);
            if (change == null) break;
            if (change.atMillis() > instantMillis) found = lastNamed;
            else if (found.equals(lastNamed)) found = id;
            id = change.previous();
        }
        return found;
    }

    /**
     * An early one that the catalog has had since the instant, or else its present one, so that later ones need not be read. The listing
     * also has uploads that lost a race, but no other names those as its predecessor.
     */
    private Definition.Id oneFromAfter(long instantMillis, Definition.Id lastNamed) {
        Definition.Id present = source.definition().id();
        if (present.version() <= lastNamed.version() + 1) return present;
        Set<Definition.Id> later = new HashSet<>();
        for (Definition.Id id : listedAfter(lastNamed)) {
            try {
                DefinitionChange change = changeOf(id).orElse(null);
                if (change == null) continue;
                if (change.previous() != null && later.contains(change.previous())) return change.previous();
                if (change.atMillis() > instantMillis) later.add(id);
            } catch (CorruptDataException _) {
                // If the rewind needs this one, the walk back meets it again.
            }
        }
        return present;
    }

    private List<Definition.Id> listedAfter(Definition.Id id) {
        return requests.list(Keys.DEFINITIONS + source.uuid() + "/").stream()
                .map(Keys::parseDefinitionKey)
                .filter(Objects::nonNull)
                .filter(key -> key.version() > id.version())
                .map(key -> new Definition.Id(key.version(), key.tag()))
                .sorted(BY_VERSION)
                .toList();
    }

    private Definition.Id copy(Definition.Id id, String targetUuid) {
        byte[] whole = read(id, bytes -> {
            var _ = Definition.decode(bytes);
            return bytes;
        });
        requests.putWhole(Keys.definition(targetUuid, id.version(), id.tag()), BlobStore.Body.of(whole));
        return id;
    }

    private Optional<DefinitionChange> changeOf(Definition.Id id) {
        return read(id, DefinitionChange::decode);
    }

    private <T> T read(Definition.Id id, Function<byte[], T> decoder) {
        String key = Keys.definition(source.uuid(), id.version(), id.tag());
        BlobStore.Blob blob = requests.get(key);
        if (blob == null) throw new CorruptDataException(key + " is missing from the bucket");
        return fibers.call(() -> Stored.of(key, blob, decoder).value());
    }
}
