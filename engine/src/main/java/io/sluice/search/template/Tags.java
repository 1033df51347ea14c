package io.sluice.search.template;

import com.github.mustachejava.Binding;
import com.github.mustachejava.Code;
import com.github.mustachejava.DefaultMustacheFactory;
import com.github.mustachejava.DefaultMustacheVisitor;
import com.github.mustachejava.Mustache;
import com.github.mustachejava.MustacheException;
import com.github.mustachejava.MustacheVisitor;
import com.github.mustachejava.TemplateContext;
import com.github.mustachejava.codes.DefaultCode;
import com.github.mustachejava.codes.WriteCode;
import java.io.StringWriter;
import java.io.Writer;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Compiles the tags that write a parameter, and OpenSearch's {@code toJson}, {@code join} and {@code url}. It refuses those that would read a file. */
final class Tags extends DefaultMustacheVisitor {
    static final DefaultMustacheFactory FACTORY = new DefaultMustacheFactory(_ -> null) {
        @Override
        public MustacheVisitor createMustacheVisitor() {
            return new Tags(this);
        }
    };

    private static final Pattern JOIN = Pattern.compile("(?i:join)(?: delimiter='(.*)')?");

    static {
        FACTORY.setObjectHandler(new Parameters());
    }

    private Tags(DefaultMustacheFactory factory) {
        super(factory);
    }

    @Override
    public void value(TemplateContext place, String name, boolean encoded) {
        addWriting(
                place,
                name,
                encoded ? (out, value) -> out.writeValue(name, value) : (out, value) -> out.writeRaw(name, value));
    }

    @Override
    public void iterable(TemplateContext place, String section, Mustache content) {
        Matcher join = JOIN.matcher(section);
        if (section.equalsIgnoreCase("toJson")) {
            String name = nameIn(content, section);
            addWriting(place, name, (out, value) -> out.writeJson(name, value));
        } else if (join.matches()) {
            String name = nameIn(content, section);
            String delimiter = Objects.requireNonNullElse(join.group(1), ",");
            addWriting(place, name, (out, value) -> join(name, value, delimiter, out));
        } else if (section.equalsIgnoreCase("url")) {
            content.init();
            add(place, (out, scopes) -> out.writeUrlEncoded(() -> content.execute(out, scopes)));
        } else {
            super.iterable(place, section, content);
        }
    }

    private static void join(String name, Object value, String delimiter, TemplateText out) {
        List<?> elements = value instanceof List<?> several ? several : List.of(value);
        for (int i = 0; i < elements.size(); i++) {
            out.work.step();
            if (i > 0) out.write(delimiter);
            out.writeValue(name, Objects.<Object>requireNonNullElse(elements.get(i), "null"));
        }
    }

    private static String nameIn(Mustache content, String function) {
        Code[] codes = content.getCodes();
        if (codes.length != 1 || !(codes[0] instanceof WriteCode))
            throw new MustacheException("[" + function + "] must hold only the name of a parameter");
        return codes[0].execute(new StringWriter(), List.of()).toString().strip();
    }

    /** A parameter that is missing or null writes nothing. */
    private void addWriting(TemplateContext place, String name, BiConsumer<TemplateText, Object> writing) {
        Binding parameter = Parameters.bindingOf(name);
        add(place, (out, scopes) -> {
            Object value = parameter.get(scopes);
            if (value != null) writing.accept(out, value);
        });
    }

    private void add(TemplateContext place, BiConsumer<TemplateText, List<Object>> tag) {
        list.add(new DefaultCode(place, df, null, "", "") {
            @Override
            public Writer execute(Writer out, List<Object> scopes) {
                TemplateText text = (TemplateText) out;
                text.work.step();
                tag.accept(text, scopes);
                return appendText(out);
            }
        });
    }

    @Override
    public void comment(TemplateContext place, String comment) {
        add(place, (_, _) -> {});
    }

    @Override
    public void partial(TemplateContext place, String name, String indent) {
        throw unsupported(name);
    }

    @Override
    public void dynamicPartial(TemplateContext place, String name, String indent) {
        throw unsupported(name);
    }

    @Override
    public void extend(TemplateContext place, String name, Mustache content) {
        throw unsupported(name);
    }

    @Override
    public void name(TemplateContext place, String name, Mustache content) {
        throw unsupported(name);
    }

    @Override
    public void checkName(TemplateContext place, String name, Mustache content) {
        throw unsupported(name);
    }

    @Override
    public void pragma(TemplateContext place, String name, String arguments) {
        throw unsupported(name);
    }

    private static MustacheException unsupported(String name) {
        return new MustacheException("partials, inheritance and pragmas are not supported, but it has [" + name + "]");
    }
}
