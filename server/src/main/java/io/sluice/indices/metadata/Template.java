package io.sluice.indices.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.catalog.StoredTemplates;
import io.sluice.catalog.StoredTemplates.TemplateKind;
import io.sluice.catalog.StoredTemplates.TemplateName;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.source.Wildcards;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** One template of any kind. The body is as an answer shows it, and as it is stored. */
public record Template(TemplateName key, ObjectNode body) {
    private static final int MAX_LIST_LENGTH = 100;

    /** In the order of their names. */
    public static List<Template> allOf(StoredTemplates stored, TemplateKind kind) {
        return stored.bodies().entrySet().stream()
                .filter(each -> each.getKey().kind() == kind)
                .map(each -> new Template(
                        each.getKey(), (ObjectNode) Json.parse(each.getValue().getBytes(StandardCharsets.UTF_8))))
                .toList();
    }

    public static Template parse(TemplateName key, ObjectNode given) {
        JsonOptions options = new JsonOptions(given, "the template [" + key.name() + "]", SluiceException::parsing);
        ObjectNode body = Json.object();
        Template template = new Template(key, body);
        if (key.kind() != TemplateKind.COMPONENT) {
            List<String> patterns = options.texts("index_patterns");
            if (patterns.isEmpty()) throw SluiceException.invalid("index patterns are missing");
            patterns.forEach(body.putArray("index_patterns")::add);
        }
        if (options.get("version") != null)
            body.put("version", options.integer("version", 0, Integer.MIN_VALUE, Integer.MAX_VALUE));
        if (key.kind() == TemplateKind.LEGACY) {
            body.put("order", options.integer("order", 0, Integer.MIN_VALUE, Integer.MAX_VALUE));
            List.of("settings", "mappings", "aliases").forEach(options::get);
            body.setAll(Blueprint.read(given).toJson());
        } else {
            JsonNode inner =
                    key.kind() == TemplateKind.COMPONENT ? options.require("template") : options.get("template");
            if (inner != null) {
                Bodies.object(inner, "template", "settings", "mappings", "aliases");
                body.set(
                        "template",
                        Blueprint.read(inner)
                                .toJson()
                                .retain(inner.propertyStream()
                                        .map(Map.Entry::getKey)
                                        .toList()));
            }
            JsonNode meta = options.get("_meta");
            if (meta != null) body.set("_meta", Bodies.anyObject(meta, "_meta"));
        }
        if (key.kind() == TemplateKind.COMPOSABLE) {
            if (options.get("data_stream") != null)
                throw SluiceException.illegalArgument(
                        "data streams are not supported. Leave [data_stream] out, and write to an index or an alias");
            if (options.get("composed_of") != null)
                options.texts("composed_of").forEach(body.putArray("composed_of")::add);
            if (options.get("priority") != null)
                body.put("priority", options.integer("priority", 0, 0, Integer.MAX_VALUE));
        }
        options.finish();
        template.checkNames();
        return template;
    }

    private void checkNames() {
        if (patterns().size() > MAX_LIST_LENGTH || components().size() > MAX_LIST_LENGTH)
            throw invalid("[index_patterns] and [composed_of] may each have " + MAX_LIST_LENGTH + " entries");
        if (!name().equals(name().toLowerCase(Locale.ROOT))) throw invalid("name must be lower cased");
        String flaw = Names.flaw(name());
        if (flaw != null) throw invalid("name " + flaw);
        for (String pattern : patterns()) {
            flaw = Names.flaw(pattern.replace('*', 'x'));
            if (flaw != null) throw invalid("index pattern [" + pattern + "] " + flaw);
        }
    }

    SluiceException invalid(String cause) {
        return new SluiceException(
                400,
                "invalid_index_template_exception",
                "index_template [" + name() + "] invalid, cause [" + cause + "]");
    }

    public String name() {
        return key.name();
    }

    List<String> patterns() {
        return texts("index_patterns");
    }

    List<String> components() {
        return texts("composed_of");
    }

    /** The higher wins. */
    int rank() {
        return body.path(key.kind() == TemplateKind.LEGACY ? "order" : "priority")
                .asInt();
    }

    /** Without its components. */
    public Blueprint blueprint() {
        return Blueprint.stored(key.kind() == TemplateKind.LEGACY ? body : body.path("template"));
    }

    boolean appliesTo(String index) {
        return Wildcards.matchesAny(patterns(), index);
    }

    /** Whether some name matches both. */
    boolean overlaps(Template other) {
        List<String> theirs = other.patterns();
        return patterns().stream().anyMatch(own -> theirs.stream().anyMatch(pattern -> overlap(own, pattern)));
    }

    /** If both have a star, what lies between their ends can be put one after the other. */
    private static boolean overlap(String one, String other) {
        if (!one.contains("*")) return Wildcards.matches(other, one);
        if (!other.contains("*")) return Wildcards.matches(one, other);
        int head = Math.min(one.indexOf('*'), other.indexOf('*'));
        int tail = Math.min(one.length() - one.lastIndexOf('*'), other.length() - other.lastIndexOf('*')) - 1;
        return one.regionMatches(0, other, 0, head)
                && one.regionMatches(one.length() - tail, other, other.length() - tail, tail);
    }

    private List<String> texts(String field) {
        return body.path(field).valueStream().map(JsonNode::asText).toList();
    }
}
