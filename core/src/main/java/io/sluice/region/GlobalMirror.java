package io.sluice.region;

import io.sluice.binary.Crc32c;
import io.sluice.binary.Formats;
import io.sluice.catalog.Attachment;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.CatalogObject;
import io.sluice.catalog.Following;
import io.sluice.catalog.IndexMetadata;
import io.sluice.catalog.OwedFence;
import io.sluice.catalog.References;
import io.sluice.catalog.Region;
import io.sluice.catalog.StoredScripts;
import io.sluice.catalog.StoredTemplates;
import io.sluice.catalog.StoredTemplates.TemplateName;
import io.sluice.catalog.SynonymSets;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What one catalog of the leader makes of this cluster's scripts, templates and attachments, its <i>items</i>. Only what has changed there since
 * the last look is applied, so this cluster's own stay. What the leader took from here is not taken back, since it may have changed here since.
 * If both have changed an item, both come to the same winner, and the loser is {@linkplain ReplacedItems kept} under another name.
 */
final class GlobalMirror {
    enum Occasion {
        ROUTINE,
        /** An index begins to follow. */
        START,
        /** The same for one that has taken over from this cluster. Of the deletions since, the leader's count and this cluster's do not. */
        START_AFTER_PROMOTION,
        /** An index that was fenced by force begins to follow, so what this cluster has changed since it lost the lead is dropped. */
        FOLLOWING_BACK;

        /** For new followers of those indices of the leader. */
        static Occasion ofStart(Stream<IndexMetadata> sources, Catalog own) {
            boolean tookOver = sources.map(IndexMetadata::region)
                    .anyMatch(there -> there != null && there.peer().cluster().equals(own.clusterUuid()));
            return tookOver ? START_AFTER_PROMOTION : START;
        }
    }

    /** Whose change of an item counts. The order rises. */
    private enum Standing {
        NONE,
        LEADER,
        /** It has taken the lead of an index, and the other region has not followed that yet. */
        SUCCESSOR
    }

    private final CatalogObject leader;
    private final Catalog theirs;
    private final Following ours;
    private final Following others;
    private final SortedMap<String, Long> present;
    private final SortedMap<String, Long> offered;

    /** The keys of the items to replace or delete, and of those that stay although the leader has changed them. */
    private final Set<String> changed = new TreeSet<>();

    private final Set<String> kept = new TreeSet<>();

    /** Those of {@link #kept} that the leader may still replace by this cluster's version. */
    private final Set<String> overruled = new TreeSet<>();

    /** Those of {@link #changed} that the leader may have deleted while it only followed. Each leaves a copy. */
    private final Set<String> doubtful = new TreeSet<>();

    /** @param isUnreadable such an attachment is left as it is, to be tried again */
    GlobalMirror(CatalogObject leader, Catalog own, Occasion occasion, Predicate<Attachment> isUnreadable) {
        this.leader = leader;
        this.theirs = leader.catalog();
        this.ours = own.extensions().following();
        this.others = theirs.extensions().following();
        this.present = fingerprints(own);
        this.offered = fingerprints(theirs);
        Set<String> keys = new TreeSet<>(offered.keySet());
        keys.addAll(ours.taken().keySet());
        if (occasion == Occasion.FOLLOWING_BACK) keys.addAll(others.taken().keySet());
        Set<String> readable = new HashSet<>(offered.keySet());
        for (Attachment each : theirs.extensions().attachments()) {
            if (!isUnreadable.test(each)) continue;
            readable.remove(Following.keyOf(each));
            keys.remove(Following.keyOf(each));
            offered.compute(Following.keyOf(each), (key, _) -> ours.taken().get(key));
        }
        if (occasion == Occasion.FOLLOWING_BACK)
            keys.stream().filter(key -> !isSame(key, own)).forEach(changed::add);
        else sortOut(keys, own, occasion != Occasion.ROUTINE);
        if (occasion == Occasion.START_AFTER_PROMOTION) settleDeletions(readable);
        if (occasion == Occasion.START_AFTER_PROMOTION || occasion == Occasion.FOLLOWING_BACK) spareEarlierDeletions();
        namedByWhatComes(own, occasion)
                .filter(key -> !present.containsKey(key) && readable.contains(key))
                .forEach(changed::add);
    }

    /** This cluster may never have looked at the leader, so only the leader's notes show which of this one's items it had. */
    private void settleDeletions(Set<String> readable) {
        for (String key : readable) {
            if (!present.containsKey(key) && !present.containsKey(Following.namesakeOf(key))) changed.add(key);
        }
        present.forEach((key, fingerprint) -> {
            boolean isGone = !offered.containsKey(key) && !isInLeader(key);
            if (!isGone || !fingerprint.equals(others.taken().get(key))) return;
            changed.add(key);
            // Its notes are from below feature level 4, and so may its promotion be, which then noted no deletions.
            if (others.takenFrom() == null) doubtful.add(key);
        });
    }

    /** What the leader deleted {@linkplain Following#noteEarlierDeletions before its promotion} was only its own copy. */
    private void spareEarlierDeletions() {
        for (String key : present.keySet()) {
            boolean wasDeletedEarlier = !offered.containsKey(key)
                    && theirs.clusterUuid().equals(others.sources().get(key));
            if (wasDeletedEarlier && changed.remove(key)) kept.add(key);
        }
    }

    /** {@link #offered} may lack one that cannot be read. */
    private boolean isInLeader(String key) {
        return theirs.extensions().attachments().stream()
                .anyMatch(each -> Following.keyOf(each).equals(key));
    }

    /** This cluster may have deleted such an item while nothing here named it. */
    private Stream<String> namedByWhatComes(Catalog own, Occasion occasion) {
        Stream<IndexMetadata> indices = occasion != Occasion.ROUTINE
                ? theirs.indices().values().stream()
                : MirroredIndices.followers(own)
                        .map(index -> theirs.byUuid(index.requireRegion().peer().uuid()))
                        .filter(Objects::nonNull);
        List<TemplateName> templates = theirs.templates().bodies().keySet().stream()
                .filter(name -> changed.contains(Following.keyOf(name)))
                .toList();
        return Stream.concat(
                        indices.flatMap(References::of),
                        templates.stream().flatMap(name -> References.of(name, theirs.templates())))
                .map(References.Target::key);
    }

    private void sortOut(Set<String> keys, Catalog own, boolean starts) {
        keys.removeIf(key -> Objects.equals(offered.get(key), ours.taken().get(key))
                || own.clusterUuid().equals(others.sources().get(key)));
        if (keys.isEmpty()) return;
        boolean imports = starts || importsFrom(own, theirs);
        Standing mine = standingOf(own, theirs, importsFrom(theirs, own));
        Standing other = standingOf(theirs, own, imports);
        boolean wins = mine != other
                ? mine.compareTo(other) > 0
                : Region.followsAnything(theirs) && own.clusterUuid().compareTo(theirs.clusterUuid()) > 0;
        // No index here depends on the old region, whose changes are left behind with its writes. Its deletions always
        // are.
        boolean takesOnlyNew = mine == Standing.SUCCESSOR && !imports;
        for (String key : keys) {
            // It is not noted as seen, since an index that begins to follow will need it.
            if (takesOnlyNew && present.containsKey(key) && offered.containsKey(key) && !isContested(key)) {
                offered.compute(key, (_, _) -> ours.taken().get(key));
                continue;
            }
            boolean stays = present.containsKey(key)
                    && (takesOnlyNew
                            || (offered.containsKey(key)
                                    ? wins && isContested(key)
                                    : mine == Standing.SUCCESSOR || isContested(key)));
            (stays ? kept : changed).add(key);
            if (stays && offered.containsKey(key)) overruled.add(key);
        }
    }

    /** Whether this cluster's version neither came from that leader nor has been seen there. */
    private boolean isContested(String key) {
        return !theirs.clusterUuid().equals(ours.sources().get(key))
                && !Objects.equals(others.taken().get(key), present.get(key));
    }

    /**
     * The keys of this cluster's versions that are about to give way to a change which was not made from them.
     *
     * @param twins those of its attachments that have the content of the leader's
     */
    private Set<String> losers(Catalog own, List<Attachment> twins) {
        Set<String> keys = new TreeSet<>();
        SortedMap<String, Long> now = fingerprints(own);
        for (String key : changed) {
            // The leader has not changed it, and an operator has asked to drop what this cluster has.
            if (own.clusterUuid().equals(others.sources().get(key))) continue;
            if (!Objects.equals(now.get(key), offered.get(key))) keys.add(key);
            String namesake = Following.namesakeOf(key);
            if (offered.containsKey(key) && !namesake.equals(key)) keys.add(namesake);
        }
        keys.removeIf(key -> !now.containsKey(key) || (isKnownToLeader(key, now.get(key)) && !doubtful.contains(key)));
        own.extensions().attachments().stream()
                .filter(twins::contains)
                .forEach(twin -> keys.remove(Following.keyOf(twin)));
        return keys;
    }

    /** Whether the leader has had that version of this cluster's item. */
    private boolean isKnownToLeader(String key, Long fingerprint) {
        return theirs.clusterUuid().equals(ours.sources().get(key))
                || (fingerprint.equals(others.taken().get(key))
                        && !theirs.clusterUuid().equals(others.sources().get(key)));
    }

    /** This cluster's attachments that are about to lose, unless the leader's have the same content. Their tags cannot tell. */
    List<Attachment> possibleTwins(Catalog own) {
        Set<String> losers = losers(own, List.of());
        return own.extensions().attachments().stream()
                .filter(each -> losers.contains(Following.keyOf(each)))
                .filter(each -> {
                    Attachment winner = theirs.extensions().attachment(each.kind(), each.name());
                    return winner != null && winner.bytes() == each.bytes();
                })
                .toList();
    }

    /** An attachment has another tag in each cluster. */
    private boolean isSame(String key, Catalog own) {
        return Objects.equals(offered.get(key), present.get(key))
                || (own.clusterUuid().equals(others.sources().get(key))
                        && Objects.equals(others.taken().get(key), present.get(key)))
                || (theirs.clusterUuid().equals(ours.sources().get(key))
                        && Objects.equals(ours.taken().get(key), offered.get(key)));
    }

    private static boolean importsFrom(Catalog follower, Catalog other) {
        return MirroredIndices.followers(follower)
                .anyMatch(index -> index.requireRegion().peer().cluster().equals(other.clusterUuid()));
    }

    private static Standing standingOf(Catalog one, Catalog other, boolean isFollowed) {
        boolean hasSucceeded = !OwedFence.allOf(one).isEmpty()
                || one.indices().values().stream()
                        .filter(index ->
                                index.region() != null && index.region().leads())
                        .map(index -> Region.pairedWith(index.uuid(), other))
                        .anyMatch(old -> old == null || !old.isImported());
        return hasSucceeded ? Standing.SUCCESSOR : isFollowed ? Standing.LEADER : Standing.NONE;
    }

    /** The catalog in which all items count as this cluster's own, for a fresh start with a leader that has lost some. */
    static Catalog disowningLeader(Catalog own) {
        return own.with(
                own.extensions().with(own.extensions().following().having(new TreeMap<>(), new TreeMap<>(), null)));
    }

    boolean changesNothing() {
        return changed.isEmpty() && offered.equals(ours.taken());
    }

    /** The leader's attachments that {@link #apply} needs whole. */
    List<Attachment> needed() {
        return theirs.extensions().attachments().stream()
                .filter(each -> changed.contains(Following.keyOf(each)))
                .toList();
    }

    /** Whether no search here could be answered wrongly for the lack of that one of the leader's. */
    static boolean isDispensable(Attachment attachment, Catalog theirs, Catalog own) {
        return switch (attachment.kind()) {
            case SynonymSets.STAGED -> true;
            case SynonymSets.KIND ->
                SynonymSets.usersOf(attachment.name(), theirs).isEmpty();
            default -> own.extensions().attachment(attachment.kind(), attachment.name()) == null;
        };
    }

    /**
     * @param twins those of {@link #possibleTwins} that have the content of the leader's
     * @param users this cluster's indices as they will be. One that does not follow may name what the leader has deleted
     */
    Catalog apply(Catalog before, List<Attachment> whole, List<Attachment> twins, Iterable<IndexMetadata> users) {
        if (changesNothing()) return before;
        ReplacedItems losers = new ReplacedItems(before, theirs, losers(before, twins));
        Catalog own = losers.withTexts();
        Set<String> replaced = new TreeSet<>(changed);
        Set<String> used = namedBy(users, own);
        used.addAll(namedByTemplates(own));
        replaced.removeIf(key -> !offered.containsKey(key) && used.contains(key));
        SortedMap<String, String> sources = new TreeMap<>(ours.sources());
        sources.keySet().removeAll(kept);
        sources.keySet().removeAll(changed);
        replaced.forEach(key -> sources.put(key, theirs.clusterUuid()));
        overruled.forEach(key -> sources.put(key, own.clusterUuid()));
        // A deletion needs its note only while the leader's last look may still list the item.
        sources.keySet()
                .removeIf(key -> !offered.containsKey(key)
                        && !ours.taken().containsKey(key)
                        && !others.taken().containsKey(key));
        Following.LeaderState from = Formats.atLevel(Formats.LINEAGE_LEVEL)
                ? new Following.LeaderState(theirs.clusterUuid(), leader.mark())
                : null;
        Catalog next = own.with(new StoredScripts(merged(
                        own.scripts().sources(),
                        theirs.scripts().sources(),
                        id -> replaced.contains(Following.keyOfScript(id)))))
                .with(new StoredTemplates(merged(
                        own.templates().bodies(),
                        theirs.templates().bodies(),
                        name -> replaced.contains(Following.keyOf(name)))))
                .with(own.extensions()
                        .detaching(each -> replaced.contains(Following.keyOf(each)))
                        .attaching(whole)
                        .attaching(losers.attachments())
                        .with(own.extensions().following().having(offered, sources, from)));
        return StoredScripts.withOneOfEachId(own, next);
    }

    /** By those that this cluster will have, and by the components which stay for them. */
    private Set<String> namedByTemplates(Catalog own) {
        StoredTemplates next = new StoredTemplates(merged(
                own.templates().bodies(),
                theirs.templates().bodies(),
                name -> changed.contains(Following.keyOf(name))));
        Set<String> keys = new HashSet<>();
        next.bodies().keySet().forEach(name -> References.of(name, next).forEach(target -> keys.add(target.key())));
        for (TemplateName name : own.templates().bodies().keySet()) {
            if (!next.bodies().containsKey(name) && keys.contains(Following.keyOf(name)))
                References.of(name, own.templates()).forEach(target -> keys.add(target.key()));
        }
        return keys;
    }

    private static Set<String> namedBy(Iterable<IndexMetadata> indices, Catalog own) {
        Set<String> keys = new HashSet<>();
        for (IndexMetadata index : indices) {
            if (index.definition().damage() != null) {
                own.extensions().attachments().stream()
                        .filter(each -> each.kind().equals(SynonymSets.KIND))
                        .forEach(set -> keys.add(Following.keyOf(set)));
                continue;
            }
            References.of(index).forEach(target -> keys.add(target.key()));
            keys.add(Following.keyOf(new TemplateName(
                    StoredTemplates.TemplateKind.SEARCH_PIPELINE,
                    index.settings().path("search").path("default_pipeline").asText())));
        }
        return keys;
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
