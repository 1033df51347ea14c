package io.sluice.index.document;

import io.sluice.json.JsonMembers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Finds the empty arrays that some fields have in a valid source, whether it spells their paths with objects or with dots. */
final class EmptyArrays {
    private final byte[] source;
    private final Collection<String> fields;
    private final List<Integer> places = new ArrayList<>(2);

    private EmptyArrays(byte[] source, Collection<String> fields) {
        this.source = source;
        this.fields = fields;
    }

    /** The places of their opening brackets, ascending. */
    static List<Integer> of(Collection<String> fields, byte[] source) {
        int brace = 0;
        while (source[brace] != '{') brace++;
        EmptyArrays search = new EmptyArrays(source, fields);
        search.inObject(brace, "");
        return search.places;
    }

    private void inObject(int brace, String prefix) {
        for (JsonMembers member = new JsonMembers(source, brace); member.next(); ) {
            int start = member.valueStart();
            if (source[start] != '[' && source[start] != '{') continue;
            String path = prefix + member.name();
            if (source[start + 1] == ']' && fields.contains(path)) places.add(start);
            else if (leadsToAField(path)) inValue(start, path + '.');
        }
    }

    private boolean leadsToAField(String path) {
        for (String field : fields) {
            if (field.startsWith(path) && field.startsWith(".", path.length())) return true;
        }
        return false;
    }

    private void inValue(int start, String prefix) {
        if (source[start] == '{') inObject(start, prefix);
        if (source[start] != '[') return;
        for (JsonMembers element = new JsonMembers(source, start); element.nextElement(); )
            inValue(element.valueStart(), prefix);
    }
}
