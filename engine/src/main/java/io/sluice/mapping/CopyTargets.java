package io.sluice.mapping;

import io.sluice.mapping.field.Mapped;
import io.sluice.mapping.field.MappedField;
import io.sluice.mapping.field.MappedObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the {@code copy_to} entries that no value could follow, so that each document with that field would be refused. */
final class CopyTargets {
    private CopyTargets() {}

    /** What is wrong with each. */
    static List<String> faults(MappedObject root, Collection<MappedField> fields) {
        List<String> faults = new ArrayList<>();
        for (MappedField field : fields) {
            for (String target : field.copyTo()) {
                String fault = fault(root, field, target);
                if (fault != null)
                    faults.add("[copy_to] of field [" + field.name() + "] names [" + MappingSize.shown(target)
                            + "], which " + fault);
            }
        }
        return faults;
    }

    private static @Nullable String fault(MappedObject root, MappedField from, String target) {
        List<String> path = List.of(target.split("\\.", -1));
        if (path.stream().anyMatch(String::isBlank)) return "is empty or has an empty part";
        if (Schema.isReserved(path.getFirst())) return "is a metadata field";
        Mapped reached = root;
        for (String name : path) {
            if (!(reached instanceof MappedObject object)) return "lies inside another field";
            if (!object.enabled()) return "lies inside an object that is not enabled";
            if (object.nesting() != null && !from.name().startsWith(object.prefix()))
                return "lies inside a nested object that the field is not in";
            reached = object.children().get(name);
            if (reached == null) return MappingSize.faultOf("", target);
        }
        return reached instanceof MappedObject ? "is an object" : null;
    }
}
