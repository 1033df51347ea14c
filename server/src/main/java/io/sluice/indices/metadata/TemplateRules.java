package io.sluice.indices.metadata;

import io.sluice.catalog.AlreadyExistsException;
import io.sluice.catalog.StoredTemplates;
import io.sluice.catalog.StoredTemplates.TemplateKind;
import io.sluice.catalog.StoredTemplates.TemplateName;
import io.sluice.error.SluiceException;
import io.sluice.source.Wildcards;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Which templates shape a new index, and which changes to the templates are allowed. */
public final class TemplateRules {
    private TemplateRules() {}

    /** The composable template of the highest priority, or if none matches, every legacy one. The request wins over both. */
    static Blueprint apply(StoredTemplates stored, String index, Blueprint request) {
        Optional<Template> best = Template.allOf(stored, TemplateKind.COMPOSABLE).stream()
                .filter(template -> template.appliesTo(index))
                .max(Comparator.comparingInt(Template::rank));
        if (best.isPresent())
            return composed(best.get(), stored).forIndex(index).under(request, MappingLayers::overlay);
        return Template.allOf(stored, TemplateKind.LEGACY).stream()
                .filter(template -> template.appliesTo(index))
                .sorted(Comparator.comparingInt(Template::rank).reversed())
                .map(template -> template.blueprint().forIndex(index))
                .reduce(request, (stronger, weaker) -> weaker.under(stronger, MappingLayers::blend));
    }

    private static Blueprint composed(Template template, StoredTemplates stored) {
        Map<String, Template> components = Template.allOf(stored, TemplateKind.COMPONENT).stream()
                .collect(Collectors.toMap(Template::name, each -> each));
        List<String> missing = template.components().stream()
                .filter(name -> !components.containsKey(name))
                .toList();
        if (!missing.isEmpty())
            throw template.invalid("index template [" + template.name() + "] specifies component templates " + missing
                    + " that do not exist");
        Blueprint all = Blueprint.EMPTY;
        for (String name : template.components())
            all = all.under(Objects.requireNonNull(components.get(name)).blueprint(), MappingLayers::overlay);
        return all.under(template.blueprint(), MappingLayers::overlay);
    }

    /** It compiles each template that the change affects, so that a mistake is not left for a first write to find. */
    public static StoredTemplates put(StoredTemplates before, Template template, boolean onlyIfNew) {
        HintMistakes.refuse(template.blueprint().settings());
        if (onlyIfNew && before.bodies().containsKey(template.key()))
            throw new AlreadyExistsException("illegal_argument_exception", "template [" + template.name() + "]");
        StoredTemplates after = before.with(template.key(), template.body().toString());
        if (template.key().kind() == TemplateKind.COMPOSABLE) {
            refuseRivals(template, before);
            composed(template, after).check();
        } else {
            template.blueprint().check();
        }
        for (Template user : usersOf(List.of(template.key()), after))
            composed(user, after).check();
        return after;
    }

    /** Restored templates suited each other, but must also suit those that the cluster has gained since. */
    public static void checkRestored(StoredTemplates before, StoredTemplates after) {
        Predicate<TemplateName> changed =
                key -> !Objects.equals(before.bodies().get(key), after.bodies().get(key));
        List<TemplateName> keys =
                after.bodies().keySet().stream().filter(changed).toList();
        for (Template template : Template.allOf(after, TemplateKind.COMPOSABLE)) {
            if (changed.test(template.key())) refuseRivals(template, after);
        }
        for (Template user : usersOf(keys, after)) {
            if (!changed.test(user.key())) composed(user, after).check();
        }
    }

    private static void refuseRivals(Template template, StoredTemplates stored) {
        for (Template other : Template.allOf(stored, TemplateKind.COMPOSABLE)) {
            if (other.key().equals(template.key()) || other.rank() != template.rank() || !template.overlaps(other))
                continue;
            throw SluiceException.illegalArgument(
                    "index template [" + template.name() + "] has index patterns " + template.patterns()
                            + " that overlap those of [" + other.name() + "], " + other.patterns()
                            + ", which has the same priority ["
                            + other.rank() + "]. Give one a different priority");
        }
    }

    public static StoredTemplates delete(StoredTemplates before, TemplateKind kind, String pattern) {
        List<TemplateName> keys = before.bodies().keySet().stream()
                .filter(key -> key.kind() == kind && Wildcards.matches(pattern, key.name()))
                .toList();
        if (keys.isEmpty() && !pattern.equals("*"))
            throw new SluiceException(
                    404, "index_template_missing_exception", "index_template [" + pattern + "] missing");
        StoredTemplates after = before;
        for (TemplateName key : keys) after = after.without(key);
        return after;
    }

    private static List<Template> usersOf(List<TemplateName> keys, StoredTemplates stored) {
        return Template.allOf(stored, TemplateKind.COMPOSABLE).stream()
                .filter(user -> user.components().stream()
                        .anyMatch(name -> keys.contains(new TemplateName(TemplateKind.COMPONENT, name))))
                .toList();
    }
}
