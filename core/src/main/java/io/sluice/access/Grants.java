package io.sluice.access;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** All that a sender may do, with every privilege that another includes spelt out. Immutable. */
public final class Grants {
    private static final String EVERY_NAME = "*";

    private final Set<ClusterPrivilege> cluster = EnumSet.noneOf(ClusterPrivilege.class);
    private final Map<IndexPrivilege, List<String>> patterns = new EnumMap<>(IndexPrivilege.class);
    private final Scope[] scopes = new Scope[IndexPrivilege.values().length];
    private final boolean writesAllItReads;

    /** Privileges over the names that some patterns match. */
    public record Entry(List<String> names, List<IndexPrivilege> privileges) {
        public static Entry forEveryName(IndexPrivilege... privileges) {
            return new Entry(List.of(EVERY_NAME), List.of(privileges));
        }
    }

    public Grants(Collection<ClusterPrivilege> given, List<Entry> indices) {
        cluster.addAll(given.contains(ClusterPrivilege.ALL) ? EnumSet.allOf(ClusterPrivilege.class) : given);
        List<Entry> entries = new ArrayList<>(indices);
        if (has(ClusterPrivilege.ALL)) entries.add(Entry.forEveryName(IndexPrivilege.values()));
        if (has(ClusterPrivilege.MONITOR)) entries.add(Entry.forEveryName(IndexPrivilege.VIEW_INDEX_METADATA));
        for (IndexPrivilege privilege : IndexPrivilege.values()) {
            SortedSet<String> names = new TreeSet<>();
            for (Entry entry : entries) {
                if (entry.privileges().stream().anyMatch(held -> held.includes(privilege))) names.addAll(entry.names());
            }
            boolean all = names.contains(EVERY_NAME);
            patterns.put(privilege, all ? List.of(EVERY_NAME) : List.copyOf(names));
            scopes[privilege.ordinal()] =
                    all ? Scope.ALL : new Scope(List.of(new Scope.Limit(privilege.toString(), List.copyOf(names))));
        }
        writesAllItReads = patternsOf(IndexPrivilege.READ).stream().allMatch(scope(IndexPrivilege.WRITE)::covers);
    }

    public static Grants union(Collection<Grants> all) {
        return new Grants(
                all.stream().flatMap(each -> each.cluster.stream()).toList(),
                all.stream().flatMap(each -> each.entries().stream()).toList());
    }

    public boolean has(ClusterPrivilege privilege) {
        return cluster.contains(privilege);
    }

    public Scope scope(IndexPrivilege privilege) {
        return scopes[privilege.ordinal()];
    }

    /** Whoever may write can copy a hidden field to a shown one, and so may see it. */
    public boolean maySeeHiddenFields() {
        return writesAllItReads;
    }

    /** Something that the other allows and this does not, for an error, or null if there is nothing. */
    public @Nullable String lackOf(Grants other) {
        for (ClusterPrivilege privilege : other.cluster) {
            if (!has(privilege)) return "the cluster privilege [" + privilege + "]";
        }
        for (IndexPrivilege privilege : List.of(IndexPrivilege.values()).reversed()) {
            for (String pattern : other.patternsOf(privilege)) {
                if (!scope(privilege).covers(pattern)) return "[" + privilege + "] for [" + pattern + "]";
            }
        }
        return null;
    }

    /** The same without the right to make keys. Not for an admin. */
    public Grants withoutMakingKeys() {
        return new Grants(
                cluster.stream().filter(ClusterPrivilege.MONITOR::equals).toList(), entries());
    }

    /** Whether it can change nothing. */
    public boolean onlyReads() {
        return new Grants(List.of(ClusterPrivilege.MONITOR), List.of(Entry.forEveryName(IndexPrivilege.READ)))
                        .lackOf(this)
                == null;
    }

    /** As one role that {@link RoleDescriptors#parse} reads. */
    public ObjectNode toJson() {
        ObjectNode role = Json.object();
        ArrayNode own = role.putArray("cluster");
        cluster.forEach(privilege -> own.add(privilege.toString()));
        Map<List<String>, List<String>> byNames = new LinkedHashMap<>();
        patterns.forEach((privilege, names) -> {
            if (!names.isEmpty())
                byNames.computeIfAbsent(names, _ -> new ArrayList<>()).add(privilege.toString());
        });
        ArrayNode indices = role.putArray("indices");
        byNames.forEach((names, privileges) -> {
            ObjectNode entry = indices.addObject();
            names.forEach(entry.putArray("names")::add);
            privileges.forEach(entry.putArray("privileges")::add);
        });
        return role;
    }

    private List<String> patternsOf(IndexPrivilege privilege) {
        return patterns.getOrDefault(privilege, List.of());
    }

    private List<Entry> entries() {
        return patterns.entrySet().stream()
                .map(each -> new Entry(each.getValue(), List.of(each.getKey())))
                .toList();
    }

    @Override
    public String toString() {
        return toJson().toString();
    }
}
