package io.sluice.catalog;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A catalog's indices, by name, uuid and alias. Immutable. They are kept in arrays, so with thousands a change copies only memory, and
 * two versions are compared by little more than their references.
 */
@SuppressWarnings("JdkObsolete") // Callers want the order, and none of what NavigableMap adds.
final class IndexTable extends AbstractMap<String, IndexMetadata> implements SortedMap<String, IndexMetadata> {
    private static final IndexTable EMPTY =
            new IndexTable(new IndexMetadata[0], new IndexMetadata[1], Map.of(), List.of(), new Totals(0, 0));

    private static final Comparator<IndexMetadata> BY_NAME = Comparator.comparing(IndexMetadata::name);

    private final IndexMetadata[] byName;

    /** A hash table that is at most half full, and probed in order. */
    private final @Nullable IndexMetadata[] byUuid;

    private final Map<String, List<IndexMetadata>> byAlias;
    private final List<String> damage;
    private final Totals totals;

    record Totals(long shards, int aliases) {
        Totals plus(int sign, List<IndexMetadata> indices) {
            return new Totals(
                    shards
                            + sign
                                    * indices.stream()
                                            .mapToLong(IndexMetadata::shards)
                                            .sum(),
                    aliases
                            + sign
                                    * indices.stream()
                                            .mapToInt(index -> index.aliases().size())
                                            .sum());
        }
    }

    private IndexTable(
            IndexMetadata[] byName,
            @Nullable IndexMetadata[] byUuid,
            Map<String, List<IndexMetadata>> byAlias,
            List<String> damage,
            Totals totals) {
        this.byName = byName;
        this.byUuid = byUuid;
        this.byAlias = byAlias;
        this.damage = damage;
        this.totals = totals;
    }

    static IndexTable of(Collection<IndexMetadata> indices) {
        return EMPTY.with(indices, List.of());
    }

    /** Each of the changed takes the place of any index of its name. Of two with one name, the later counts. */
    IndexTable with(Collection<IndexMetadata> changed, Collection<String> removedNames) {
        SortedMap<String, @Nullable IndexMetadata> edits = new TreeMap<>();
        removedNames.forEach(name -> edits.put(name, null));
        changed.forEach(index -> edits.put(index.name(), index));
        if (edits.isEmpty()) return this;

        IndexMetadata[] next = new IndexMetadata[byName.length + changed.size()];
        List<IndexMetadata> added = new ArrayList<>();
        List<IndexMetadata> gone = new ArrayList<>();
        int from = 0;
        int length = 0;
        for (Map.Entry<String, @Nullable IndexMetadata> edit : edits.entrySet()) {
            int place = placeOf(edit.getKey());
            System.arraycopy(byName, from, next, length, place - from);
            length += place - from;
            from = place;
            if (isAt(place, edit.getKey())) gone.add(byName[from++]);
            IndexMetadata index = edit.getValue();
            if (index == null) continue;
            next[length++] = index;
            added.add(index);
        }
        System.arraycopy(byName, from, next, length, byName.length - from);
        length += byName.length - from;
        if (length < next.length) next = Arrays.copyOf(next, length);
        return new IndexTable(
                next,
                byUuidAfter(next, added, gone),
                byAliasAfter(added, gone),
                damageAmong(damage.isEmpty() ? added.stream() : Arrays.stream(next)),
                totals.plus(1, added).plus(-1, gone));
    }

    private @Nullable IndexMetadata[] byUuidAfter(
            IndexMetadata[] all, List<IndexMetadata> added, List<IndexMetadata> gone) {
        if (2 * all.length <= byUuid.length) {
            @Nullable IndexMetadata[] next = enter(byUuid.clone(), added);
            // A gap would hide the entries behind it, so the table is kept only if all that are gone were overwritten.
            if (gone.stream().noneMatch(old -> isSame(old, next[slotOf(next, old.uuid())]))) return next;
        }
        return enter(new IndexMetadata[4 * Integer.highestOneBit(all.length + 1)], Arrays.asList(all));
    }

    private static @Nullable IndexMetadata[] enter(@Nullable IndexMetadata[] slots, List<IndexMetadata> indices) {
        for (IndexMetadata index : indices) slots[slotOf(slots, index.uuid())] = index;
        return slots;
    }

    private static int slotOf(@Nullable IndexMetadata[] slots, String uuid) {
        int mask = slots.length - 1;
        // Uuids that are numbered in order would otherwise fill long runs.
        int slot = Integer.reverseBytes(uuid.hashCode() * 0x9E3779B9) & mask;
        for (IndexMetadata held; (held = slots[slot]) != null && !held.uuid().equals(uuid); ) slot = (slot + 1) & mask;
        return slot;
    }

    private Map<String, List<IndexMetadata>> byAliasAfter(List<IndexMetadata> added, List<IndexMetadata> gone) {
        Map<String, List<IndexMetadata>> touched = new HashMap<>();
        for (IndexMetadata index : gone)
            index.aliases().forEachEntry((alias, _) -> touched.put(alias, new ArrayList<>()));
        for (IndexMetadata index : added)
            index.aliases()
                    .forEachEntry((alias, _) -> touched.computeIfAbsent(alias, _ -> new ArrayList<>())
                            .add(index));
        if (touched.isEmpty()) return byAlias;
        Map<String, List<IndexMetadata>> next = new HashMap<>(byAlias);
        touched.forEach((alias, indices) -> {
            for (IndexMetadata old : byAlias(alias)) {
                if (Collections.binarySearch(gone, old, BY_NAME) < 0) indices.add(old);
            }
            indices.sort(BY_NAME);
            if (indices.isEmpty()) next.remove(alias);
            else next.put(alias, List.copyOf(indices));
        });
        return next;
    }

    private static List<String> damageAmong(Stream<IndexMetadata> indices) {
        return indices.map(index -> index.definition().damage())
                .filter(Objects::nonNull)
                .toList();
    }

    /** Those that the other lacks, or has in another form, by name. */
    List<IndexMetadata> notIn(IndexTable other) {
        List<IndexMetadata> differing = new ArrayList<>();
        int place = 0;
        for (IndexMetadata index : byName) {
            if (place < other.byName.length && isSame(index, other.byName[place])) {
                place++;
                continue;
            }
            while (place < other.byName.length && BY_NAME.compare(other.byName[place], index) < 0) place++;
            if (!other.isAt(place, index.name()) || !index.equals(other.byName[place++])) differing.add(index);
        }
        return differing;
    }

    @SuppressWarnings("ReferenceEquality") // It spares a visit to each index.
    private static boolean isSame(IndexMetadata one, @Nullable IndexMetadata other) {
        return one == other;
    }

    @Nullable
    IndexMetadata byUuid(String uuid) {
        return byUuid[slotOf(byUuid, uuid)];
    }

    List<IndexMetadata> byAlias(String alias) {
        return byAlias.getOrDefault(alias, List.of());
    }

    int aliasNames() {
        return byAlias.size();
    }

    List<String> damage() {
        return damage;
    }

    Totals totals() {
        return totals;
    }

    /** That of the first index with this name or a later one. */
    private int placeOf(String name) {
        int low = 0;
        for (int high = byName.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (byName[middle].name().compareTo(name) < 0) low = middle + 1;
            else high = middle;
        }
        return low;
    }

    private boolean isAt(int place, String name) {
        return place < byName.length && byName[place].name().equals(name);
    }

    @Override
    public @Nullable IndexMetadata get(@Nullable Object key) {
        if (!(key instanceof String name)) return null;
        int place = placeOf(name);
        return isAt(place, name) ? byName[place] : null;
    }

    @Override
    public boolean containsKey(@Nullable Object key) {
        return get(key) != null;
    }

    @Override
    public int size() {
        return byName.length;
    }

    @Override
    public List<IndexMetadata> values() {
        return Collections.unmodifiableList(Arrays.asList(byName));
    }

    @Override
    public Set<Map.Entry<String, IndexMetadata>> entrySet() {
        return new AbstractSet<>() {
            @Override
            public Iterator<Map.Entry<String, IndexMetadata>> iterator() {
                return Arrays.stream(byName)
                        .map(index -> Map.entry(index.name(), index))
                        .iterator();
            }

            @Override
            public int size() {
                return byName.length;
            }
        };
    }

    @Override
    public @Nullable Comparator<String> comparator() {
        return null;
    }

    @Override
    public String firstKey() {
        return values().getFirst().name();
    }

    @Override
    public String lastKey() {
        return values().getLast().name();
    }

    @Override
    public SortedMap<String, IndexMetadata> subMap(String from, String to) {
        return part(placeOf(from), placeOf(to));
    }

    @Override
    public SortedMap<String, IndexMetadata> headMap(String to) {
        return part(0, placeOf(to));
    }

    @Override
    public SortedMap<String, IndexMetadata> tailMap(String from) {
        return part(placeOf(from), byName.length);
    }

    private IndexTable part(int from, int to) {
        return of(values().subList(from, to));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof IndexTable that ? Arrays.equals(byName, that.byName) : super.equals(other);
    }

    @Override
    public int hashCode() {
        return super.hashCode();
    }
}
