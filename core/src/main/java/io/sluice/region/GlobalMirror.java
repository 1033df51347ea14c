package io.sluice.region;

import io.sluice.binary.Crc32c;
import io.sluice.blob.Priority;
import io.sluice.blob.Requests;
import io.sluice.catalog.Attachment;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.Following;
import io.sluice.catalog.StoredScripts;
import io.sluice.catalog.StoredTemplates;
import io.sluice.catalog.SynonymSets;
import io.sluice.replication.message.NodeContext;
import io.sluice.runtime.SafetyTimes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Takes over the leader's scripts, templates and attachments, on which searches of its indices depend. Only what has changed there since the
 * last look is applied, so this cluster's own stay. What the leader took from here is not taken back, since it may have changed here since. For
 * fibers only.
 */
record GlobalMirror(NodeContext node, Leader leader) {
    /** Reads the attachments that the change needs. The change does nothing if another node has made one since that catalog. */
    UnaryOperator<Catalog> changeTo(Catalog theirs, Catalog own) {
        SortedMap<String, Long> taken = own.extensions().following().taken();
        SortedMap<String, Long> offered = node.fibers().call(() -> fingerprints(theirs));
        if (offered.equals(taken)) return UnaryOperator.identity();
        Map<String, String> theirSources = theirs.extensions().following().sources();
        Set<String> changed = Stream.concat(offered.keySet().stream(), taken.keySet().stream())
                .filter(key -> !Objects.equals(offered.get(key), taken.get(key)))
                .filter(key -> !own.clusterUuid().equals(theirSources.get(key)))
                .collect(Collectors.toSet());
        long deadline = node.now() + SafetyTimes.REQUEST_DEADLINE;
        Requests requests = leader.bucket().requests(Priority.URGENT, () -> node.now() < deadline);
        List<Attachment> attached = theirs.extensions().attachments().stream()
                .filter(each -> changed.contains(Following.keyOf(each)))
                .map(each -> each.readWhole(requests))
                .toList();
        return catalog -> {
            Following following = catalog.extensions().following();
            if (!following.taken().equals(taken)) return catalog;
            SortedMap<String, String> sources = new TreeMap<>(following.sources());
            changed.forEach(key -> sources.put(key, theirs.clusterUuid()));
            // A deletion needs its note only while the leader's last look may still list the item.
            sources.keySet()
                    .removeIf(key -> !offered.containsKey(key)
                            && !taken.containsKey(key)
                            && !theirs.extensions().following().taken().containsKey(key));
            return catalog.with(new StoredScripts(merged(
                            catalog.scripts().sources(),
                            theirs.scripts().sources(),
                            id -> changed.contains(Following.keyOfScript(id)))))
                    .with(new StoredTemplates(merged(
                            catalog.templates().bodies(),
                            theirs.templates().bodies(),
                            name -> changed.contains(Following.keyOf(name)))))
                    .with(catalog.extensions()
                            .detaching(each -> changed.contains(Following.keyOf(each))
                                    && !offered.containsKey(Following.keyOf(each))
                                    && !isInUse(each, catalog))
                            .attaching(attached)
                            .with(new Following(following.patterns(), offered, sources)));
        };
    }

    /** An index of this cluster's own may have come to use a set of synonyms. */
    private static boolean isInUse(Attachment attachment, Catalog catalog) {
        return catalog.indices().values().stream()
                .anyMatch(index -> !index.isImported()
                        && SynonymSets.usedBy(index, catalog).contains(attachment));
    }

    private static <K> SortedMap<K, String> merged(
            SortedMap<K, String> own, SortedMap<K, String> theirs, Predicate<K> isChanged) {
        SortedMap<K, String> next = new TreeMap<>(own);
        next.keySet().removeIf(isChanged);
        theirs.forEach((key, text) -> {
            if (isChanged.test(key)) next.put(key, text);
        });
        return next;
    }

    private static SortedMap<String, Long> fingerprints(Catalog catalog) {
        SortedMap<String, Long> all = new TreeMap<>();
        Following.itemsOf(catalog)
                .forEach((key, item) -> all.put(
                        key, item instanceof Attachment attachment ? attachment.tag() : fingerprint((String) item)));
        return all;
    }

    private static long fingerprint(String text) {
        return (long) text.length() << Integer.SIZE
                | Integer.toUnsignedLong(Crc32c.of(text.getBytes(StandardCharsets.UTF_8)));
    }
}
