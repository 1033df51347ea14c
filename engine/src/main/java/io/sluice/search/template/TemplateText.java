package io.sluice.search.template;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import java.io.Writer;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * What a template has made so far. It follows the template's own quotes, so that it can write a parameter as the place demands: escaped
 * inside a string, and as exactly one value outside. For one thread.
 */
final class TemplateText extends Writer {
    private static final Pattern BARE = Pattern.compile("[0-9eE.+-]*+|true|false|null");
    private static final int SHOWN_LENGTH = 60;

    final RenderingWork work;
    private final StringBuilder text = new StringBuilder(256);
    private boolean inString;
    private boolean afterBackslash;

    /** Where the innermost {@code url} section began, or -1. What follows is not JSON, and is encoded at its end. */
    private int urlStart = -1;

    TemplateText(RenderingWork work) {
        this.work = work;
    }

    /** For the template's own text. */
    @Override
    public void write(char[] characters, int offset, int length) {
        write(new String(characters, offset, length));
    }

    @Override
    public void write(String own) {
        add(own);
        if (urlStart >= 0) return;
        for (int at = 0; at < own.length(); at++) {
            char next = own.charAt(at);
            if (!afterBackslash && next == '"') inString = !inString;
            afterBackslash = !afterBackslash && next == '\\';
        }
    }

    /** For a parameter that is a text, a number or a flag. */
    void writeValue(String name, Object value) {
        if (value instanceof Map || value instanceof List)
            throw SluiceException.illegalArgument("the parameter [" + name
                    + "] is a list or an object, so it needs {{#toJson}}" + name + "{{/toJson}}");
        String plain = value.toString();
        if (urlStart >= 0) {
            add(plain);
        } else if (afterBackslash) {
            throw SluiceException.illegalArgument("the template has a backslash before [" + name + "]");
        } else if (inString) {
            add(new String(JsonStringEncoder.getInstance().quoteAsString(plain)));
        } else if (BARE.matcher(plain).matches()) {
            add(plain);
        } else {
            throw SluiceException.illegalArgument("the template has [" + name
                    + "] outside quotes, so it must be a number, true or false, but it was ["
                    + plain.substring(0, Math.min(plain.length(), SHOWN_LENGTH)) + "]");
        }
    }

    /** For {@code toJson}. */
    void writeJson(String name, Object value) {
        boolean isPlain = !(value instanceof Map || value instanceof List);
        if (inText()) writeValue(name, isPlain ? value : jsonOf(value));
        else add(jsonOf(value));
    }

    /** For three braces, by which a template asks for a parameter's text as JSON. */
    void writeRaw(String name, Object value) {
        if (inText() || !(value instanceof String json) || json.isBlank()) writeValue(name, value);
        else {
            String compact = Json.parse(json.getBytes(StandardCharsets.UTF_8)).toString();
            // It is parsed anew for each tag, so its spaces count too.
            work.wrote(Math.max(0, json.length() - compact.length()));
            add(compact);
        }
    }

    void writeUrlEncoded(Runnable content) {
        int outer = urlStart;
        int start = text.length();
        urlStart = start;
        content.run();
        urlStart = outer;
        String plain = text.substring(start);
        text.setLength(start);
        writeValue("url", URLEncoder.encode(plain, StandardCharsets.UTF_8));
    }

    private boolean inText() {
        return inString || afterBackslash || urlStart >= 0;
    }

    private static String jsonOf(Object value) {
        return new String(Json.toBytes(value), StandardCharsets.UTF_8);
    }

    private void add(String more) {
        work.wrote(more.length());

        text.append(more);
    }

    byte[] toBytes() {
        return text.toString().strip().getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
}
