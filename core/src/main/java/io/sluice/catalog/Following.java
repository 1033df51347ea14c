package io.sluice.catalog;

import io.sluice.id.Ancestry;
import io.sluice.schema.Tag;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster follows of its leader beside single indices. Its <i>items</i> are its scripts, templates and attachments.
 *
 * @param patterns by the rule's name. Each of the leader's indices that matches one is followed
 * @param taken a fingerprint of each item as the leader last had it
 * @param sources the cluster from which each item's last change or deletion came, unless that was this one. This one is named where it has
 *     kept its own version against the one in {@code taken}, so that the leader knows that it has the only copy of that. A deletion from before a
 *     promotion counts as such a version
 * @param takenFrom the leader's catalog when {@code taken} last changed. Null if that was below feature level 4
 * @param owedFences those whose promoted index has been deleted
 */
public record Following(
        @Tag(1) SortedMap<String, String> patterns,
        @Tag(2) SortedMap<String, Long> taken,
        @Tag(3) SortedMap<String, String> sources,
        @Tag(4) @Nullable LeaderState takenFrom,
        @Tag(5) List<OwedFence> owedFences) {
    public static final Following NONE =
            new Following(new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), null, List.of());

    private static final String SCRIPT = "script/";

    public record LeaderState(
            @Tag(1) String cluster, @Tag(2) Ancestry.Mark mark) {}

    public Following {
        patterns = Collections.unmodifiableSortedMap(new TreeMap<>(patterns));
        taken = Collections.unmodifiableSortedMap(new TreeMap<>(taken));
        sources = Collections.unmodifiableSortedMap(new TreeMap<>(sources));
        owedFences = List.copyOf(owedFences);
    }

    public Following withPatterns(SortedMap<String, String> next) {
        return new Following(next, taken, sources, takenFrom, owedFences);
    }

    public Following having(
            SortedMap<String, Long> nextTaken, SortedMap<String, String> nextSources, @Nullable LeaderState from) {
        return new Following(patterns, nextTaken, nextSources, from, owedFences);
    }

    Following with(OwedFence owed) {
        return withFences(Stream.concat(owedFences.stream(), Stream.of(owed)));
    }

    Following without(OwedFence settled) {
        return withFences(owedFences.stream().filter(owed -> !owed.equals(settled)));
    }

    private Following withFences(Stream<OwedFence> next) {
        return new Following(patterns, taken, sources, takenFrom, next.toList());
    }

    /** Each is a text or an {@link Attachment}. */
    public static Map<String, Object> itemsOf(Catalog catalog) {
        Map<String, Object> items = new TreeMap<>();
        catalog.scripts().sources().forEach((id, source) -> items.put(keyOfScript(id), source));
        catalog.templates().bodies().forEach((name, body) -> items.put(keyOf(name), body));
        catalog.extensions().attachments().forEach(each -> items.put(keyOf(each), each));
        return items;
    }

    public static String keyOfScript(String id) {
        return SCRIPT + id;
    }

    /** Scripts and search templates share their ids, so one replaces the other. Any other key is given back. */
    public static String namesakeOf(String key) {
        String template = keyOfAttachment(StoredScripts.TEMPLATE_KIND, "");
        if (key.startsWith(SCRIPT)) return template + key.substring(SCRIPT.length());
        return key.startsWith(template) ? keyOfScript(key.substring(template.length())) : key;
    }

    public static String keyOf(StoredTemplates.TemplateName name) {
        return "template/" + name.kind() + "/" + name.name();
    }

    public static String keyOf(Attachment attachment) {
        return keyOfAttachment(attachment.kind(), attachment.name());
    }

    public static String keyOfAttachment(String kind, String name) {
        return "attachment/" + kind + "/" + name;
    }

    /** For a promotion. The old leader takes its successor's deletions, and must be able to tell those that a mere follower made. */
    public static Catalog noteEarlierDeletions(Catalog own) {
        Following following = own.extensions().following();
        Map<String, Object> items = itemsOf(own);
        SortedMap<String, String> noted = new TreeMap<>(following.sources);
        for (String key : following.taken.keySet()) {
            if (!items.containsKey(key)) noted.put(key, own.clusterUuid());
        }
        return own.with(own.extensions().with(following.having(following.taken, noted, following.takenFrom)));
    }

    /** Notes the items that a change has made this cluster's own. One that takes the leader's changes this record too. */
    static Catalog noteOwnChanges(Catalog before, Catalog after) {
        Following following = after.extensions().following();
        if (following.sources.isEmpty() || !following.equals(before.extensions().following())) return after;
        Map<String, Object> old = itemsOf(before);
        Map<String, Object> now = itemsOf(after);
        SortedMap<String, String> left = new TreeMap<>(following.sources);
        if (!left.entrySet()
                .removeIf(source -> !source.getValue().equals(after.clusterUuid())
                        && !Objects.equals(old.get(source.getKey()), now.get(source.getKey())))) return after;
        return after.with(after.extensions().with(following.having(following.taken, left, following.takenFrom)));
    }
}
