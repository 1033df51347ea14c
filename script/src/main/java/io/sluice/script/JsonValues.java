package io.sluice.script;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.json.Json;
import io.sluice.json.RawJson;
import io.sluice.script.runtime.Casts;
import io.sluice.script.runtime.ElementAccess;
import io.sluice.script.runtime.Location;
import io.sluice.script.runtime.Run;
import io.sluice.script.runtime.ScriptValues;
import io.sluice.script.runtime.SharedList;
import io.sluice.script.runtime.SharedMap;
import io.sluice.script.runtime.Texts;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Date;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Between JSON and the values of scripts. */
public final class JsonValues {
    private static final DateTimeFormatter DATES = new DateTimeFormatterBuilder()
            .appendPattern("uuuu-MM-dd'T'HH:mm:ss")
            .appendFraction(ChronoField.NANO_OF_SECOND, 3, 9, true)
            .appendPattern("XXX")
            .toFormatter(Locale.ROOT);

    /** Any number of this many digits is an int. */
    private static final int INT_DIGITS = 9;

    private JsonValues() {}

    /** A script's parameters. Maps are those that OpenSearch has, so that they are iterated in the same order. */
    @SuppressWarnings("unchecked")
    public static Map<String, Object> params(Script script, boolean shared) {
        return (Map<String, Object>)
                Objects.requireNonNull(of(RawJson.of(script.params()).tree(), shared));
    }

    /** @param shared whether threads share it, so that it must not change */
    private static @Nullable Object of(JsonNode json, boolean shared) {
        if (json.isObject()) {
            Map<String, @Nullable Object> map = new HashMap<>();
            json.forEachEntry((name, value) -> map.put(name, of(value, shared)));
            return shared ? new SharedMap(map) : map;
        }
        if (json.isArray()) {
            List<@Nullable Object> list = new ArrayList<>(json.size());
            json.forEach(element -> list.add(of(element, shared)));
            return shared ? new SharedList(list) : list;
        }
        return json.isNumber()
                ? json.numberValue()
                : json.isBoolean() ? (Object) json.booleanValue() : json.textValue();
    }

    /** A value of a document's source, which a script may change. */
    public static @Nullable Object ofSource(RawJson json, Run run) {
        if (json.isObject()) return new SourceMap(json, run);
        run.allocateText(json.length());
        if (!json.isArray()) {
            Object value = scalar(json);
            if (value instanceof Double && run.spellings != null) run.spellings.put(value, json);
            return value;
        }
        List<@Nullable Object> list = new ArrayList<>();
        for (RawJson element : elements(json, run)) list.add(ofSource(element, run));
        return list;
    }

    private static List<RawJson> elements(RawJson array, Run run) {
        // An element may be as short as two bytes.
        run.allocate(Math.min(16L * array.length(), Run.MAX_BYTES / 8));
        return array.elements();
    }

    private static @Nullable Object scalar(RawJson json) {
        if (json.length() <= INT_DIGITS) {
            String text = json.toString();
            if (text.chars().allMatch(c -> c >= '0' && c <= '9')) return Integer.valueOf(text);
        }
        byte[] bytes = json.toBytes();
        if (bytes[0] == '"') {
            String text = new String(bytes, 1, bytes.length - 2, StandardCharsets.ISO_8859_1);
            if (RawJson.isPlain(text)) return text;
        }
        return of(json.tree(), false);
    }

    /** Throws if the value is none that JSON has. Dates become text. */
    public static RawJson encode(@Nullable Object value, Run run) {
        return encode(value, null, 0, run);
    }

    /** @param old what stood in its place, which is kept if it says the same */
    private static RawJson encode(@Nullable Object value, @Nullable RawJson old, int depth, Run run) {
        ScriptValues.requireShallow(depth);
        run.allocateElements(1);
        if (value instanceof RawJson unread) return unread;
        if (value instanceof SourceMap map) return map.toJson(depth);
        if (value instanceof Map<?, ?> map) return object(encode(map, Map.of(), depth, run), run);
        if (value instanceof byte[] bytes) {
            run.allocateText(bytes.length);
            return quoted(Base64.getEncoder().encodeToString(bytes), run);
        }
        RawJson spelling = value instanceof Double && run.spellings != null ? run.spellings.get(value) : null;
        if (spelling != null) return spelling;
        if (value instanceof Iterable || (value != null && value.getClass().isArray()))
            return array(value, old, depth, run);
        RawJson text = scalarText(value, run);
        boolean maySaySame =
                old != null && !old.sameBytes(text) && !old.isObject() && !old.isArray() && !(value instanceof Integer);
        return old != null && maySaySame && Objects.equals(value, scalar(old)) ? old : text;
    }

    static Map<String, RawJson> encode(Map<?, ?> map, Map<String, RawJson> old, int depth, Run run) {
        Map<String, RawJson> members = LinkedHashMap.newLinkedHashMap(map.size());
        map.forEach((key, value) -> {
            if (!(key instanceof String name))
                throw new IllegalArgumentException(
                        "a key in JSON must be a string, and not [" + Casts.nameOf(key) + "]");
            run.allocateText(name.length());
            members.put(name, encode(value, old.get(name), depth + 1, run));
        });
        return members;
    }

    static RawJson object(Map<String, RawJson> members, Run run) {
        for (RawJson member : members.values()) run.allocate(2L * member.length());
        return RawJson.object(members);
    }

    static boolean areSame(Map<String, RawJson> members, Map<String, RawJson> old) {
        if (members.size() != old.size()) return false;
        for (Map.Entry<String, RawJson> member : members.entrySet()) {
            RawJson was = old.get(member.getKey());
            if (was == null || !was.sameBytes(member.getValue())) return false;
        }
        return true;
    }

    private static RawJson array(Object value, @Nullable RawJson old, int depth, Run run) {
        List<RawJson> before = old != null && old.isArray() ? elements(old, run) : List.of();
        List<RawJson> elements = new ArrayList<>();
        boolean same = true;
        for (Iterator<?> each = ElementAccess.iterator(value); each.hasNext(); ) {
            RawJson was = elements.size() < before.size() ? before.get(elements.size()) : null;
            RawJson element = encode(each.next(), was, depth + 1, run);
            run.allocate(2L * element.length());
            same &= was != null && was.sameBytes(element);
            elements.add(element);
        }
        return same && old != null && old.isArray() && before.size() == elements.size() ? old : RawJson.array(elements);
    }

    @SuppressWarnings("JavaUtilDate")
    private static RawJson scalarText(@Nullable Object value, Run run) {
        return switch (value) {
            case null -> RawJson.of("null");
            case Boolean flag -> RawJson.of(flag.toString());
            case Number number when Double.isFinite(number.doubleValue()) -> RawJson.of(number.toString());
            case Number _, CharSequence _, Character _, Enum<?> _, LocalDate _, ZoneId _ ->
                quoted(Texts.of(value, run), run);
            case ZonedDateTime date -> quoted(DATES.format(date), run);
            case OffsetDateTime date -> quoted(DATES.format(date), run);
            case LocalDateTime date -> quoted(DATES.format(date.atZone(ZoneOffset.UTC)), run);
            case Instant instant -> quoted(DATES.format(instant.atZone(ZoneOffset.UTC)), run);
            case Date date -> scalarText(date.toInstant(), run);
            case Location place -> RawJson.of("{\"lat\":" + place.latitude() + ",\"lon\":" + place.longitude() + "}");
            default -> throw new IllegalArgumentException("a [" + Casts.nameOf(value) + "] cannot be written as JSON");
        };
    }

    private static RawJson quoted(String text, Run run) {
        run.allocateText(text.length());
        return RawJson.isPlain(text) ? RawJson.of('"' + text + '"') : RawJson.of(Json.toBytes(text));
    }
}
