package io.sluice.search.template;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.mustachejava.Mustache;
import com.github.mustachejava.MustacheException;
import io.sluice.catalog.StoredScripts;
import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import java.io.StringReader;
import java.util.Map;
import java.util.regex.Pattern;

/** A compiled template of a search's body. Any thread may render it. */
public final class SearchTemplate {
    public static final String LANGUAGE = "mustache";

    /** The kind of a stored one's attachment, which holds its {@code source} as the JSON that was sent. */
    public static final String KIND = StoredScripts.TEMPLATE_KIND;

    private static final int MAX_CHARACTERS = 65_535;

    /** The library recurses for each section that is open. */
    private static final int MAX_SECTIONS = 1_000;

    private static final Pattern SECTION = Pattern.compile("\\{\\{\\s*+[#^$<?]");
    private static final Pattern SECTION_OF_ANY_DELIMITER = Pattern.compile("[#^$<?]");
    private static final int BYTES_FOR_A_CHARACTER = 32;

    /** The library makes several objects of each tag and each line, and keeps the text between them as strings and as arrays. */
    private static final int BYTES_FOR_A_PIECE = 256;

    private static final int BYTES_FOR_PLAIN_TEXT = 6;

    private final long heapBytes;
    private final Mustache compiled;

    /** A mistake in it is a 400. */
    public SearchTemplate(String source) {
        if (source.length() > MAX_CHARACTERS)
            throw SluiceException.illegalArgument("a search template may have " + MAX_CHARACTERS + " characters");
        Pattern section = source.contains("{{=") ? SECTION_OF_ANY_DELIMITER : SECTION;
        if (section.matcher(source).results().count() > MAX_SECTIONS)
            throw SluiceException.illegalArgument("a search template may have " + MAX_SECTIONS + " sections");
        this.heapBytes = heapBytesOf(source);
        try {
            this.compiled = Tags.FACTORY.compile(new StringReader(source), "template");
        } catch (MustacheException | IndexOutOfBoundsException e) {
            throw new SluiceException(400, "script_exception", "the search template is malformed: " + e.getMessage());
        } catch (StackOverflowError _) {
            throw tooDeep();
        }
    }

    /** How deep the library can go depends on the thread's stack, and no fixed limit would keep every stored template that works. */
    private static SluiceException tooDeep() {
        return SluiceException.illegalArgument("the search template has too many sections inside each other");
    }

    /** A request gives a template as a text, or as an object with tags in its strings. */
    public static String sourceOf(JsonNode given) {
        if (!given.isTextual() && !given.isObject())
            throw SluiceException.parsing("a template's [source] must be a text or an object");
        return given.isTextual() ? given.asText() : given.toString();
    }

    public long heapBytes() {
        return heapBytes;
    }

    /** What it will take once it is compiled. */
    public static long heapBytesOf(String source) {
        long most = mostBytesOf(source.length());
        if (source.contains("{{=")) return most;
        long pieces = 2 + source.chars().filter(letter -> letter == '\n').count();
        for (int at = source.indexOf("{{"); at >= 0; at = source.indexOf("{{", at + 2)) pieces++;
        return Math.min(most, BYTES_FOR_A_PIECE * pieces + (long) BYTES_FOR_PLAIN_TEXT * source.length());
    }

    /** The same for any source of that length. */
    public static long mostBytesOf(int characters) {
        return (long) BYTES_FOR_A_CHARACTER * (Math.min(characters, MAX_CHARACTERS) + 16);
    }

    /** The JSON text, which is not parsed yet. What is wrong with the parameters is a 400. */
    public byte[] render(JsonNode params, RenderingWork work) {
        TemplateText text = new TemplateText(work);
        try {
            work.run(() -> compiled.execute(text, Json.MAPPER.convertValue(params, Map.class)));
        } catch (StackOverflowError _) {
            throw tooDeep();
        } catch (MustacheException e) {
            for (Throwable cause = e; cause != null; cause = cause.getCause()) {
                if (cause instanceof SluiceException refusal) throw refusal;
            }
            throw e;
        }
        return text.toBytes();
    }
}
