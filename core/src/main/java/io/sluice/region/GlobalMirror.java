package io.sluice.region;

import io.sluice.binary.Crc32c;
import io.sluice.blob.Bucket;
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
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Takes over the leader's scripts, templates and attachments, on which searches of its indices depend. Only what has changed there since it
 * was last taken is applied. So this cluster's own stay, and two clusters can follow each other. For fibers only.
 */
record GlobalMirror(NodeContext node, Leader leader) {
    private static final String SCRIPT = "script/";

    /** Reads the attachments that the change needs. The change does nothing if another node has made one since that catalog. */
    UnaryOperator<Catalog> changeTo(Catalog theirs, Catalog own) {
        SortedMap<String, Long> taken = own.extensions().following().taken();
        SortedMap<String, Long> offered = node.fibers().call(() -> fingerprints(theirs));
        if (offered.equals(taken)) return UnaryOperator.identity();
        Predicate<String> isChanged = key -> !Objects.equals(offered.get(key), taken.get(key));
        List<Attachment> attached = theirs.extensions().attachments().stream()
                .filter(each -> isChanged.test(keyOf(each)))
                .map(each -> each.readWhole(requestsTo(leader.bucket())))
                .filter(each -> !isIn(own, each))
                .toList();
        return catalog -> {
            Following following = catalog.extensions().following();
            if (!following.taken().equals(taken)) return catalog;
            return catalog.with(new StoredScripts(merged(
                            catalog.scripts().sources(),
                            theirs.scripts().sources(),
                            id -> isChanged.test(SCRIPT + id))))
                    .with(new StoredTemplates(merged(
                            catalog.templates().bodies(),
                            theirs.templates().bodies(),
                            name -> isChanged.test(keyOf(name)))))
                    .with(catalog.extensions()
                            .detaching(each -> taken.containsKey(keyOf(each))
                                    && !offered.containsKey(keyOf(each))
                                    && !isInUse(each, catalog))
                            .attaching(attached)
                            .with(new Following(following.patterns(), offered)));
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

    /** Storing it again would give it a new tag, which a leader that follows this cluster would take for a change. */
    private boolean isIn(Catalog own, Attachment whole) {
        Attachment present = own.extensions().attachment(whole.kind(), whole.name());
        return present != null
                && present.bytes() == whole.bytes()
                && Arrays.equals(present.readWhole(requestsTo(node.bucket())).object(), whole.object());
    }

    private Requests requestsTo(Bucket bucket) {
        long deadline = node.now() + SafetyTimes.REQUEST_DEADLINE;
        return bucket.requests(Priority.URGENT, () -> node.now() < deadline);
    }

    private static SortedMap<String, Long> fingerprints(Catalog catalog) {
        SortedMap<String, Long> all = new TreeMap<>();
        catalog.scripts().sources().forEach((id, source) -> all.put(SCRIPT + id, fingerprint(source)));
        catalog.templates().bodies().forEach((name, body) -> all.put(keyOf(name), fingerprint(body)));
        catalog.extensions().attachments().forEach(each -> all.put(keyOf(each), each.tag()));
        return all;
    }

    private static long fingerprint(String text) {
        return (long) text.length() << Integer.SIZE
                | Integer.toUnsignedLong(Crc32c.of(text.getBytes(StandardCharsets.UTF_8)));
    }

    private static String keyOf(StoredTemplates.TemplateName name) {
        return "template/" + name.kind() + "/" + name.name();
    }

    private static String keyOf(Attachment attachment) {
        return "attachment/" + attachment.kind() + "/" + attachment.name();
    }
}
