package io.sluice.access;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Reads roles as Elasticsearch writes them. A part that would narrow access, such as {@code query}, is refused and never ignored. */
public final class RoleDescriptors {
    /** Of the JSON of one key's roles, or one named role. */
    private static final int MAX_BYTES = 16 << 10;

    /** An index cannot have these in its name, and in Elasticsearch some would make the pattern another kind. */
    private static final String NOT_IN_NAMES = "\\/?\"<>| ,#:";

    private RoleDescriptors() {}

    /** Checks roles by name, and gives the text in which they are stored. */
    public static String text(JsonNode byName) {
        byte[] json = Json.toBytes(byName);
        if (json.length > MAX_BYTES)
            throw SluiceException.illegalArgument("the roles may have " + MAX_BYTES + " bytes. Use wider patterns");
        var _ = parseAll(byName);
        return new String(json, StandardCharsets.UTF_8);
    }

    public static JsonNode tree(String text) {
        return Json.parse(text.getBytes(StandardCharsets.UTF_8));
    }

    /** All that the roles grant together. */
    public static Grants parseAll(JsonNode byName) {
        if (!byName.isObject()) throw SluiceException.illegalArgument("[role_descriptors] must be a JSON object");
        return Grants.union(byName.valueStream().map(RoleDescriptors::parse).toList());
    }

    public static Grants parse(JsonNode json) {
        JsonOptions role = new JsonOptions(json, "a role", SluiceException::illegalArgument);
        List<ClusterPrivilege> cluster = role.texts("cluster").stream()
                .map(name -> named(ClusterPrivilege.values(), name, "a cluster privilege", ""))
                .toList();
        List<Grants.Entry> indices = Stream.concat(role.list("indices").stream(), role.list("index").stream())
                .map(RoleDescriptors::entry)
                .toList();
        List.of("description", "metadata").forEach(role::get);
        role.finish();
        Grants grants = new Grants(cluster, indices);
        // Examples for Elasticsearch often pair it with a team's own pattern, and mean the team to stay within that.
        if (grants.has(ClusterPrivilege.ALL)
                && !indices.isEmpty()
                && new Grants(List.of(), indices)
                                .lackOf(new Grants(
                                        List.of(), List.of(Grants.Entry.forEveryName(IndexPrivilege.values()))))
                        != null)
            throw SluiceException.illegalArgument("the cluster privilege [all] reaches every index, whatever [indices]"
                    + " says. Leave it out for a team's role, or leave out [indices] for an admin's");
        return grants;
    }

    private static Grants.Entry entry(JsonNode json) {
        JsonOptions entry = new JsonOptions(json, "an entry of [indices]", SluiceException::illegalArgument);
        List<String> names = entry.texts("names");
        List<String> privileges = entry.texts("privileges");
        var _ = entry.flag("allow_restricted_indices", false);
        entry.finish();
        if (names.isEmpty() || privileges.isEmpty()) throw entry.error("needs [names] and [privileges]");
        names.forEach(RoleDescriptors::checkPattern);
        return new Grants.Entry(
                names,
                privileges.stream().flatMap(RoleDescriptors::indexPrivileges).toList());
    }

    private static Stream<IndexPrivilege> indexPrivileges(String name) {
        return switch (name) {
            case "all" -> Stream.of(IndexPrivilege.values());
            case "monitor" -> Stream.of(IndexPrivilege.VIEW_INDEX_METADATA);
            default -> Stream.of(named(IndexPrivilege.values(), name, "a privilege for indices", " or [all]"));
        };
    }

    private static <P> P named(P[] choices, String name, String what, String more) {
        for (P choice : choices) {
            if (choice.toString().equals(name)) return choice;
        }
        throw SluiceException.illegalArgument(
                "[" + name + "] is not " + what + ". Use one of " + Arrays.toString(choices) + more);
    }

    private static void checkPattern(String pattern) {
        if (pattern.isEmpty()
                || "_-+".indexOf(pattern.charAt(0)) >= 0
                || pattern.chars().anyMatch(c -> NOT_IN_NAMES.indexOf(c) >= 0))
            throw SluiceException.illegalArgument("[" + pattern + "] can match no index. Give each name or pattern by"
                    + " itself, with [*] as the only wildcard, and no exclusions");
    }
}
