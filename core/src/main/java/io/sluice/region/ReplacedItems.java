package io.sluice.region;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.sluice.catalog.Attachment;
import io.sluice.catalog.Catalog;
import io.sluice.catalog.Following;
import io.sluice.catalog.StoredScripts;
import io.sluice.catalog.StoredTemplates;
import io.sluice.catalog.StoredTemplates.TemplateName;
import io.sluice.catalog.SynonymSets;
import io.sluice.json.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps this cluster's versions of items that the other region's are about to replace, where those were not made from them. Each becomes an
 * ordinary item such as {@code boost.replaced-1}, which is read and deleted as any other.
 */
public final class ReplacedItems {
    private static final String SUFFIX = ".replaced-";
    private static final Pattern NAME = Pattern.compile(".*" + Pattern.quote(SUFFIX) + "[0-9]+", Pattern.DOTALL);

    /** Requests refuse names of over 255 chars, and a code point may be two. */
    private static final int MOST_CODE_POINTS_KEPT = 120;

    private final Catalog own;
    private final Set<String> keys;
    private final Set<String> usedNames;

    /** @param keys of the items to keep */
    ReplacedItems(Catalog own, Catalog theirs, Set<String> keys) {
        this.own = own;
        this.keys = keys;
        this.usedNames = Stream.concat(namesIn(own), namesIn(theirs)).collect(Collectors.toSet());
    }

    /** The keys of those that the catalog keeps, as in {@link Following#itemsOf}. */
    public static List<String> listedIn(Catalog catalog) {
        return Following.itemsOf(catalog).keySet().stream()
                .filter(NAME.asMatchPredicate())
                .toList();
    }

    /** The catalog with the copies of its scripts and templates. */
    Catalog withTexts() {
        SortedMap<String, String> scripts = new TreeMap<>(own.scripts().sources());
        own.scripts().sources().forEach((id, source) -> {
            if (keys.contains(Following.keyOfScript(id))) scripts.put(nameFor(id), source);
        });
        SortedMap<TemplateName, String> templates =
                new TreeMap<>(own.templates().bodies());
        own.templates().bodies().forEach((name, body) -> {
            if (keys.contains(Following.keyOf(name)))
                templates.put(new TemplateName(name.kind(), nameFor(name.name())), matchingNoIndex(body));
        });
        return own.with(new StoredScripts(scripts)).with(new StoredTemplates(templates));
    }

    List<Attachment> attachments() {
        return own.extensions().attachments().stream()
                .filter(each ->
                        keys.contains(Following.keyOf(each)) && !each.kind().equals(SynonymSets.STAGED))
                .map(each -> each.renamed(each.kind(), nameFor(each.name())))
                .toList();
    }

    /** It is the same for every kind, since a model is two attachments of one name. */
    private String nameFor(String name) {
        int kept = Math.min(MOST_CODE_POINTS_KEPT, name.codePointCount(0, name.length()));
        String stem = name.substring(0, name.offsetByCodePoints(0, kept));
        if (!stem.equals(name)) stem += Integer.toHexString(name.hashCode());
        int number = 1;
        while (usedNames.contains(stem + SUFFIX + number)) number++;
        return stem + SUFFIX + number;
    }

    /** No index's name starts with an underscore. */
    private static String matchingNoIndex(String template) {
        JsonNode body = Json.parse(template.getBytes(StandardCharsets.UTF_8));
        if (!(body.get("index_patterns") instanceof ArrayNode patterns)) return template;
        for (int i = 0; i < patterns.size(); i++)
            patterns.set(i, "_" + patterns.get(i).asText());
        return body.toString();
    }

    private static Stream<String> namesIn(Catalog catalog) {
        return Stream.of(
                        catalog.scripts().sources().keySet().stream(),
                        catalog.templates().bodies().keySet().stream().map(TemplateName::name),
                        catalog.extensions().attachments().stream().map(Attachment::name))
                .flatMap(names -> names);
    }
}
