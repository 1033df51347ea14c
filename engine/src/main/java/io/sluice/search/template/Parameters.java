package io.sluice.search.template;

import com.github.mustachejava.Binding;
import com.github.mustachejava.Code;
import com.github.mustachejava.Iteration;
import com.github.mustachejava.TemplateContext;
import com.github.mustachejava.reflect.AbstractObjectHandler;
import com.github.mustachejava.util.Wrapper;
import java.io.Writer;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds a tag's value in maps and lists. The library's own handler would also call any method of that name. */
final class Parameters extends AbstractObjectHandler {
    private static final Pattern POSITION = Pattern.compile("\\d{1,9}");

    /** The library opens no scope for a null in a list, and a dot would then mean the scope around it. */
    private record NullElement() {}

    @Override
    public Binding createBinding(@Nullable String name, TemplateContext place, Code code) {
        return name == null ? _ -> null : bindingOf(name);
    }

    @Override
    public Wrapper find(String name, List<Object> scopes) {
        return bindingOf(name)::get;
    }

    /** The innermost scope that has the name, or its first part, counts. A key may have dots itself. */
    static Binding bindingOf(String name) {
        if (name.equals(".")) return scopes -> scopes.getLast() instanceof NullElement ? null : scopes.getLast();
        String[] path = name.split("\\.", -1);
        return scopes -> {
            RenderingWork.current().lookUp(scopes.size(), name.length());
            for (Object scope : scopes.reversed()) {
                if (scope instanceof Map<?, ?> map && map.containsKey(name)) return map.get(name);
                Object found = member(scope, path[0]);
                if (found == null && !(scope instanceof Map<?, ?> map && map.containsKey(path[0]))) continue;
                for (int i = 1; i < path.length && found != null; i++) found = member(found, path[i]);
                return found;
            }
            return null;
        };
    }

    private static @Nullable Object member(Object owner, String key) {
        if (owner instanceof Map<?, ?> map) return map.get(key);
        if (!(owner instanceof List<?> list)) return null;
        if (key.equals("size")) return list.size();
        return POSITION.matcher(key).matches() && Integer.parseInt(key) < list.size()
                ? list.get(Integer.parseInt(key))
                : null;
    }

    @Override
    public Writer iterate(Iteration section, Writer out, Object value, List<Object> scopes) {
        RenderingWork work = RenderingWork.current();
        work.step();
        Iteration counted = (text, element, around) -> {
            work.step();
            return section.next(text, element == null ? new NullElement() : element, around);
        };
        return super.iterate(counted, out, value, scopes);
    }

    @Override
    public Writer falsey(Iteration section, Writer out, Object value, List<Object> scopes) {
        RenderingWork.current().step();
        return super.falsey(section, out, value, scopes);
    }
}
