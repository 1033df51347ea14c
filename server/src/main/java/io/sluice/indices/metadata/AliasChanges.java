package io.sluice.indices.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Scope;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.IndexMetadata;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexExpression;
import io.sluice.json.Json;
import io.sluice.source.Wildcards;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The actions of one {@code _aliases} request, which apply together or not at all. */
public record AliasChanges(List<Action> actions, boolean ofNewIndex) {
    private static final List<String> TARGET_FIELDS = List.of("index", "indices", "alias", "aliases");
    private static final List<String> OPTION_FIELDS =
            List.of("filter", "routing", "index_routing", "search_routing", "is_write_index");

    sealed interface Action {
        IndexExpression indices();
    }

    record Add(IndexExpression indices, List<String> aliases, ObjectNode options) implements Action {}

    /** With no {@code mustExist}, the request fails only if none of its actions finds anything to do. */
    record Remove(
            IndexExpression indices,
            List<String> patterns,
            @Nullable Boolean mustExist) implements Action {}

    record RemoveIndex(IndexExpression indices) implements Action {}

    /** Aliases that an index already has. Their filters were checked when they were set, by the mapping of that time. */
    record Keep(IndexExpression indices, List<String> aliases) implements Action {}

    public AliasChanges(List<Action> actions) {
        this(actions, false);
    }

    public static AliasChanges parse(ObjectNode body, WildcardDeletes wildcards) {
        JsonNode actions = Bodies.object(body, "aliases", "actions").path("actions");
        if (!actions.isArray() || actions.isEmpty()) throw SluiceException.illegalArgument("No action specified");
        List<Action> parsed =
                actions.valueStream().map(AliasChanges::parseAction).toList();
        for (Action action : parsed) {
            if (action instanceof RemoveIndex) wildcards.check(action.indices().parts(), "indices");
        }
        return new AliasChanges(parsed);
    }

    public static AliasChanges forNewIndex(String index, ObjectNode aliases) {
        return new AliasChanges(
                aliases.propertyStream()
                        .<Action>map(alias -> new Add(
                                IndexExpression.of(List.of(index), Scope.ALL),
                                List.of(alias.getKey()),
                                onlyOptions(alias.getValue())))
                        .toList(),
                true);
    }

    /** A new index's aliases, as an answer shows them. */
    static ObjectNode canonical(ObjectNode aliases) {
        ObjectNode shown = Json.object();
        aliases.forEachEntry((alias, given) -> shown.set(alias, onlyOptions(given)));
        return shown;
    }

    private static ObjectNode onlyOptions(JsonNode given) {
        return options(Bodies.object(given, "alias", OPTION_FIELDS.toArray(String[]::new)));
    }

    public static AliasChanges forRestored(IndexMetadata index) {
        return new AliasChanges(List.of(new Keep(
                IndexExpression.of(List.of(index.name()), Scope.ALL),
                index.aliases().propertyStream().map(Map.Entry::getKey).toList())));
    }

    private static Action parseAction(JsonNode wrapper) {
        ObjectNode action = Bodies.object(wrapper, "alias_action", "add", "remove", "remove_index");
        if (action.size() != 1)
            throw SluiceException.illegalArgument("each action must be exactly one of add, remove and remove_index");
        if (action.has("add")) return add(action.get("add"));
        if (action.has("remove")) return remove(action.get("remove"));
        return new RemoveIndex(indices(Bodies.object(action.get("remove_index"), "remove_index", "index", "indices")));
    }

    public static Action add(JsonNode json) {
        ObjectNode add = Bodies.object(
                json,
                "add",
                Stream.concat(TARGET_FIELDS.stream(), OPTION_FIELDS.stream()).toArray(String[]::new));
        return new Add(indices(add), names(add, "alias", "aliases"), options(add));
    }

    public static Action remove(JsonNode json) {
        ObjectNode remove = Bodies.object(json, "remove", "index", "indices", "alias", "aliases", "must_exist");
        Boolean mustExist =
                remove.hasNonNull("must_exist") ? Bodies.flag(remove.get("must_exist"), "must_exist") : null;
        return new Remove(indices(remove), names(remove, "alias", "aliases"), mustExist);
    }

    private static IndexExpression indices(ObjectNode action) {
        return IndexExpression.strict(names(action, "index", "indices"), Scope.ALL)
                .andClosed();
    }

    private static List<String> names(ObjectNode action, String one, String many) {
        if (action.has(one) == action.has(many))
            throw SluiceException.illegalArgument("Exactly one of [" + one + "] and [" + many + "] is required");
        JsonNode value = action.has(one) ? action.get(one) : action.get(many);
        List<String> names = (value.isArray() ? value.valueStream() : Stream.of(value))
                .map(name -> Bodies.scalar(name, many))
                .toList();
        if (names.isEmpty() || names.contains(""))
            throw SluiceException.illegalArgument("[" + many + "] can't be empty");
        return names;
    }

    /** In the form that is stored and shown. */
    private static ObjectNode options(ObjectNode given) {
        ObjectNode options = Json.object();
        ObjectNode filter = Bodies.anyObject(given.path("filter"), "filter");
        if (!filter.isEmpty()) options.set("filter", filter);
        for (String routing : List.of("index_routing", "search_routing")) {
            String field = given.hasNonNull(routing) ? routing : "routing";
            if (given.hasNonNull(field) && !Bodies.text(given, field).isEmpty())
                options.put(routing, Bodies.text(given, field));
        }
        if (options.path("index_routing").asText().contains(",")) {
            throw SluiceException.illegalArgument("an alias cannot have several index routing values");
        }
        if (given.hasNonNull("is_write_index"))
            options.put("is_write_index", Bodies.flag(given.get("is_write_index"), "is_write_index"));
        return options;
    }

    /** The same actions on only the indices of that scope. */
    public AliasChanges within(Scope scope) {
        return new AliasChanges(
                actions.stream()
                        .<Action>map(action -> switch (action) {
                            case Add add -> new Add(add.indices().within(scope), add.aliases(), add.options());
                            case Remove remove ->
                                new Remove(remove.indices().within(scope), remove.patterns(), remove.mustExist());
                            case RemoveIndex removal ->
                                new RemoveIndex(removal.indices().within(scope));
                            case Keep keep -> new Keep(keep.indices().within(scope), keep.aliases());
                        })
                        .toList(),
                ofNewIndex);
    }

    /** The aliases that it adds or removes, or the patterns for them. */
    public Stream<String> aliasNames() {
        return actions.stream()
                .flatMap(action -> switch (action) {
                    case Add add -> add.aliases().stream();
                    case Remove remove ->
                        remove.patterns().stream()
                                .filter(pattern -> !pattern.startsWith("-"))
                                .map(pattern -> pattern.equals("_all") ? "*" : pattern);
                    case RemoveIndex _ -> Stream.<String>empty();
                    case Keep keep -> keep.aliases().stream();
                })
                .distinct();
    }

    public Catalog apply(Catalog before) {
        // Indices go first, so that an alias can take the name of one in the same request.
        Catalog catalog = before;
        for (Action action : actions) {
            if (action instanceof RemoveIndex) {
                for (IndexMetadata index : action.indices().concreteIndices(catalog))
                    catalog = CatalogEditor.withDeleted(catalog, index);
            }
        }
        AliasDraft draft = new AliasDraft(catalog);
        for (Action action : actions) {
            switch (action) {
                case Add add -> applyAdd(draft, add);
                case Remove remove -> applyRemove(draft, remove);
                case RemoveIndex _ -> {}
                case Keep keep -> {
                    for (String alias : keep.aliases()) Names.checkAlias(catalog, alias);
                }
            }
        }
        // An index that is created read-only still gets the aliases that come with it.
        catalog = draft.finish(ofNewIndex ? UnaryOperator.identity() : CatalogEditor::changeable);
        boolean unchanged = catalog.equals(before);
        if (unchanged
                && !actions.isEmpty()
                && actions.stream().allMatch(action -> action instanceof Remove remove && remove.mustExist() == null)) {
            throw missing(actions.stream()
                    .flatMap(action -> ((Remove) action).patterns().stream())
                    .toList());
        }
        return unchanged ? before : catalog;
    }

    /**
     * The indices that an earlier try of this request may have {@linkplain Narrowing narrowed}. An action that changes nothing may
     * repeat one that was not acknowledged, and what that changed is no longer known, so it counts widely.
     */
    public List<IndexMetadata> repeated(Catalog before) {
        boolean repeated = actions.stream()
                .anyMatch(action -> action instanceof Add add
                        && add.aliases().stream().anyMatch(alias -> isInPlace(before, alias, add)));
        Map<String, IndexMetadata> narrowed = new TreeMap<>();
        AliasDraft draft = new AliasDraft(before);
        for (Action action : actions) {
            Stream<IndexMetadata> indices = switch (action) {
                case Add add ->
                    repeated ? add.aliases().stream().flatMap(alias -> before.byAlias(alias).stream()) : Stream.empty();
                case Remove remove -> {
                    List<IndexMetadata> named = draft.indices(remove.indices());
                    boolean findsNothing = named.stream()
                            .allMatch(index ->
                                    draft.matching(index, remove.patterns()).isEmpty());
                    yield findsNothing || repeated ? named.stream() : Stream.empty();
                }
                case RemoveIndex _, Keep _ -> Stream.empty();
            };
            indices.forEach(index -> narrowed.put(index.name(), index));
        }
        return List.copyOf(narrowed.values());
    }

    private static boolean isInPlace(Catalog catalog, String alias, Add add) {
        return catalog.byAlias(alias).stream()
                .anyMatch(index -> add.options().equals(index.aliases().get(alias))
                        && Wildcards.matchesAny(add.indices().parts(), index.name()));
    }

    private static void applyAdd(AliasDraft draft, Add add) {
        add.aliases().forEach(alias -> Names.checkAlias(draft.base(), alias));
        for (IndexMetadata index : draft.indices(add.indices())) draft.add(index, add.aliases(), add.options());
    }

    /** It looks among the aliases from before the request, so a swap may add to the new index and then remove from all. */
    private static void applyRemove(AliasDraft draft, Remove remove) {
        List<IndexMetadata> indices = draft.indices(remove.indices());
        if (Boolean.TRUE.equals(remove.mustExist())) {
            List<String> absent = remove.patterns().stream()
                    .filter(pattern -> indices.stream()
                            .allMatch(index ->
                                    draft.matching(index, List.of(pattern)).isEmpty()))
                    .toList();
            if (!absent.isEmpty()) throw missing(absent);
        }
        for (IndexMetadata index : indices) draft.remove(index, draft.matching(index, remove.patterns()));
    }

    /** The index's aliases that the patterns select. After the first pattern, one with a minus in front takes away. */
    public static List<String> matching(IndexMetadata index, List<String> patterns) {
        return index.aliases()
                .propertyStream()
                .map(Map.Entry::getKey)
                .filter(alias -> selects(patterns, alias))
                .toList();
    }

    private static boolean selects(List<String> patterns, String alias) {
        boolean selected = false;
        for (String pattern : patterns) {
            if (pattern.startsWith("-")) selected &= !Wildcards.matches(pattern.substring(1), alias);
            else selected |= pattern.equals("_all") || Wildcards.matches(pattern, alias);
        }
        return selected;
    }

    private static SluiceException missing(List<String> aliases) {
        return new SluiceException(404, "aliases_not_found_exception", "aliases " + aliases + " missing");
    }
}
