package io.sluice.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sluice.error.SluiceException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One JSON value, as a slice of UTF-8 bytes. Taking values apart and joining them again leaves every number and string
 * exactly as the client wrote it, and decodes nothing but names.
 */
public final class RawJson {
    private final byte[] bytes;
    private final int start;
    private final int end;

    /** If so, it is taken apart without parsing, which is several times quicker. */
    private final boolean knownValid;

    private RawJson(byte[] bytes, int start, int end, boolean knownValid) {
        this.knownValid = knownValid;
        this.bytes = bytes;
        this.start = start;
        this.end = end;
    }

    public static RawJson of(String text) {
        return of(text.getBytes(StandardCharsets.UTF_8));
    }

    public static RawJson of(byte[] bytes) {
        return of(bytes, 0, bytes.length);
    }

    /** Drops a byte order mark, and the white space around the value. It does not check the value. */
    public static RawJson of(byte[] bytes, int from, int to) {
        boolean marked = to - from >= 3
                && bytes[from] == (byte) 0xEF
                && bytes[from + 1] == (byte) 0xBB
                && bytes[from + 2] == (byte) 0xBF;
        int start = marked ? from + 3 : from;
        int end = to;
        while (start < end && isSpace(bytes[start])) start++;
        while (start < end && isSpace(bytes[end - 1])) end--;
        return new RawJson(bytes, start, end, false);
    }

    /** For what has been parsed before, such as a stored source. */
    public static RawJson ofValid(byte[] bytes) {
        RawJson trimmed = of(bytes);
        return new RawJson(bytes, trimmed.start, trimmed.end, true);
    }

    public static RawJson object(Map<String, RawJson> members) {
        Joiner out = new Joiner('{');
        members.forEach((name, value) -> {
            writeName(name, out.next());
            out.write(value.bytes, value.start, value.length());
        });
        return out.end('}');
    }

    public static RawJson array(List<RawJson> elements) {
        Joiner out = new Joiner('[');
        for (RawJson value : elements) out.next().write(value.bytes, value.start, value.length());
        return out.end(']');
    }

    public int length() {
        return end - start;
    }

    public boolean isObject() {
        // Jackson would take a zero in second place to mean UTF-16.
        return length() >= 2 && bytes[start] == '{' && bytes[start + 1] != 0;
    }

    public boolean isArray() {
        return length() >= 2 && bytes[start] == '[' && bytes[start + 1] != 0;
    }

    /** An object's members in order, in a map that the caller may change. What is malformed becomes a 400. */
    public Map<String, RawJson> members() {
        return members(Json.MAPPER);
    }

    /** The same, within the limits of that mapper. */
    public Map<String, RawJson> members(ObjectMapper limits) {
        if (!isObject()) throw SluiceException.parsing("expected a JSON object");
        Map<String, RawJson> members = new LinkedHashMap<>();
        if (knownValid) {
            for (JsonMembers each = new JsonMembers(bytes, start); each.next(); )
                members.put(each.name(), partAt(each));
        } else {
            split(limits, members::put);
        }
        return members;
    }

    /**
     * This object, which is known to be valid, with other values for some of its members. It decodes none, since every hit
     * of a search may come here.
     *
     * @param replace gives a member's new value from its name and its old one, or null to keep that
     * @param compact whether to write names and separators as {@link #object} does, or to keep them as they are
     */
    public RawJson withValues(BiFunction<String, RawJson, @Nullable RawJson> replace, boolean compact) {
        ByteArrayOutputStream out = new ByteArrayOutputStream(length() + 32);
        int copied = start;
        int lastEnd = start;
        for (JsonMembers member = new JsonMembers(bytes, start); member.next(); ) {
            String name = member.name();
            int from = member.valueStart();
            if (compact && from - lastEnd != name.length() + ",\"\":".length()) {
                out.write(bytes, copied, lastEnd - copied);
                out.write(lastEnd == start ? '{' : ',');
                writeName(name, out);
                copied = from;
            }
            lastEnd = member.valueEnd();
            RawJson value = replace.apply(name, partAt(member));
            if (value != null) {
                out.write(bytes, copied, from - copied);
                out.write(value.bytes, value.start, value.length());
                copied = lastEnd;
            }
        }
        out.write(bytes, copied, (compact && lastEnd > start ? lastEnd : end - 1) - copied);
        out.write('}');
        return of(out.toByteArray());
    }

    /** This array with other values for some of its elements. {@code replace} is given each with its place, and returns null to keep it. */
    public RawJson withElements(BiFunction<RawJson, Integer, @Nullable RawJson> replace) {
        ByteArrayOutputStream out = new ByteArrayOutputStream(length() + 32);
        int copied = start;
        int place = 0;
        for (RawJson old : elements()) {
            RawJson value = replace.apply(old, place++);
            if (value == null) continue;
            out.write(bytes, copied, old.start - copied);
            out.write(value.bytes, value.start, value.length());
            copied = old.end;
        }
        out.write(bytes, copied, end - copied);
        return of(out.toByteArray());
    }

    private static void writeName(String name, ByteArrayOutputStream out) {
        out.write('"');
        out.writeBytes(
                isPlain(name)
                        ? name.getBytes(StandardCharsets.US_ASCII)
                        : JsonStringEncoder.getInstance().quoteAsUTF8(name));
        out.write('"');
        out.write(':');
    }

    /** Whether the text is ASCII that JSON writes as it is. */
    public static boolean isPlain(String text) {
        for (int i = 0; i < text.length(); i++) {
            char next = text.charAt(i);
            if (next < ' ' || next > '~' || next == '"' || next == '\\') return false;
        }
        return true;
    }

    public List<RawJson> elements() {
        return elements(Json.MAPPER);
    }

    public List<RawJson> elements(ObjectMapper limits) {
        if (!isArray()) throw SluiceException.parsing("expected a JSON array");
        List<RawJson> elements = new ArrayList<>();
        if (knownValid) {
            for (JsonMembers each = new JsonMembers(bytes, start); each.nextElement(); ) elements.add(partAt(each));
        } else {
            split(limits, (_, value) -> elements.add(value));
        }
        return elements;
    }

    /** Whether two arrays are as long, and each pair of elements passes the test. It holds one pair at a time. */
    boolean elementsMatch(RawJson other, BiPredicate<RawJson, RawJson> test) {
        if (knownValid && other.knownValid) {
            JsonMembers others = new JsonMembers(other.bytes, other.start);
            for (JsonMembers own = new JsonMembers(bytes, start); own.nextElement(); ) {
                if (!others.nextElement() || !test.test(partAt(own), other.partAt(others))) return false;
            }
            return !others.nextElement();
        }
        try (JsonParser own = Json.MAPPER.createParser(bytes, start, length());
                JsonParser others = Json.MAPPER.createParser(other.bytes, other.start, other.length())) {
            own.nextToken();
            others.nextToken();
            while (true) {
                boolean ends = own.nextToken().isStructEnd();
                if (ends != others.nextToken().isStructEnd()) return false;
                if (ends) return true;
                if (!test.test(partAt(own), other.partAt(others))) return false;
            }
        } catch (IOException e) {
            throw Json.malformed(e);
        }
    }

    public JsonNode tree() {
        return Json.parse(toBytes());
    }

    /** The caller must not change the result. */
    public byte[] toBytes() {
        return length() == bytes.length ? bytes : Arrays.copyOfRange(bytes, start, end);
    }

    public boolean sameBytes(RawJson other) {
        return Arrays.equals(bytes, start, end, other.bytes, other.start, other.end);
    }

    @Override
    public String toString() {
        return new String(bytes, start, length(), StandardCharsets.UTF_8);
    }

    private void split(ObjectMapper limits, BiConsumer<String, RawJson> parts) {
        try (JsonParser parser = limits.createParser(bytes, start, length())) {
            parser.nextToken();
            while (!parser.nextValue().isStructEnd()) parts.accept(parser.currentName(), partAt(parser));
            if (parser.nextToken() != null) throw SluiceException.parsing("malformed JSON: text follows the value");
        } catch (IOException e) {
            throw Json.malformed(e);
        }
    }

    /** The value at which a parser of this one stands. It leaves the parser at that value's end. */
    private RawJson partAt(JsonParser parser) throws IOException {
        int from = start + (int) parser.currentTokenLocation().getByteOffset();
        parser.skipChildren().finishToken();
        return new RawJson(
                bytes,
                from,
                start + (int) parser.currentLocation().getByteOffset(),
                parser.getCodec().equals(Json.MAPPER));
    }

    private RawJson partAt(JsonMembers member) {
        return new RawJson(bytes, member.valueStart(), member.valueEnd(), true);
    }

    private static boolean isSpace(byte b) {
        return b == ' ' || b == '\n' || b == '\r' || b == '\t';
    }

    private static final class Joiner extends ByteArrayOutputStream {
        Joiner(char open) {
            super(512);
            write(open);
        }

        Joiner next() {
            if (size() > 1) write(',');
            return this;
        }

        RawJson end(char close) {
            write(close);
            return new RawJson(buf, 0, count, false);
        }
    }
}
