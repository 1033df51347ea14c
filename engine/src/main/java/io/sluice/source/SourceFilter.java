package io.sluice.source;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonSize;
import io.sluice.json.RawJson;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which parts of a document's source a client wants. A pattern is a dotted path in which {@code *} stands for any text;
 * it covers everything under what it matches. No includes means everything, and excludes win.
 */
public record SourceFilter(boolean enabled, List<String> includes, List<String> excludes) {
    public static final SourceFilter ALL = new SourceFilter(true, List.of(), List.of());
    public static final SourceFilter NONE = new SourceFilter(false, List.of(), List.of());
    private static final int MAX_PATTERNS = 1024;
    /** An array that a pattern looks into is taken apart, and put together again. */
    private static final int BYTES_FOR_AN_ELEMENT = 32;

    public SourceFilter {
        if (includes.size() + excludes.size() > MAX_PATTERNS) {
            throw SluiceException.illegalArgument("[_source] has more than " + MAX_PATTERNS + " patterns");
        }
        includes = List.copyOf(includes);
        excludes = List.copyOf(excludes);
    }

    /** Reads the value of a body's {@code _source} key. */
    public static SourceFilter fromJson(JsonNode value) {
        if (value.isBoolean()) return value.booleanValue() ? ALL : NONE;
        if (!value.isObject()) return new SourceFilter(true, patterns(value), List.of());
        List<String> includes = List.of();
        List<String> excludes = List.of();
        for (Map.Entry<String, JsonNode> option : value.properties()) {
            switch (option.getKey()) {
                case "includes", "include" -> includes = patterns(option.getValue());
                case "excludes", "exclude" -> excludes = patterns(option.getValue());
                default -> throw SluiceException.parsing("[_source] does not support [" + option.getKey() + "]");
            }
        }
        return new SourceFilter(true, includes, excludes);
    }

    /** Reads the URL's {@code _source}, {@code _source_includes} and {@code _source_excludes}; null if it has none. */
    public static @Nullable SourceFilter fromParameters(
            @Nullable String source, @Nullable String includes, @Nullable String excludes) {
        if (source == null && includes == null && excludes == null) return null;
        if ("false".equals(source)) return NONE;
        return new SourceFilter(
                true, commaList(includes != null || "true".equals(source) ? includes : source), commaList(excludes));
    }

    /** The memory that {@link #apply} takes for a moment. */
    public long workingBytes(byte[] source) {
        if (!enabled || equals(ALL)) return 0;
        JsonSize size = JsonSize.of(source);
        boolean looksInside = Stream.concat(includes.stream(), excludes.stream())
                .anyMatch(pattern -> pattern.contains(".") || pattern.contains("*"));
        return size.treeBytes(0) + (looksInside ? BYTES_FOR_AN_ELEMENT * size.values() : 0);
    }

    /** Filters a stored source. The caller checks {@link #enabled} first. */
    public byte[] apply(byte[] source) {
        return compiled().apply(source);
    }

    /** The same, for many sources. Threads may share it. */
    public Compiled compiled() {
        return new Compiled();
    }

    /** It filters sources, and tells which of their top-level texts it would keep. */
    public final class Compiled implements UnaryOperator<byte[]>, MemberChoice {
        private final boolean keepsAll = includes.isEmpty() && excludes.isEmpty();
        private final @Nullable TopLevelMembers names = keepsAll ? null : TopLevelMembers.of(includes, excludes);

        private Compiled() {}

        @Override
        public byte[] apply(byte[] source) {
            if (keepsAll) return source;
            byte[] quick = names == null ? null : names.filter(source);
            return quick != null ? quick : takenApart(source);
        }

        @Override
        public boolean wants(byte[] source, int nameStart, int nameEnd) {
            if (keepsAll) return true;
            if (names != null) return names.wants(source, nameStart, nameEnd);
            String name = new String(source, nameStart, nameEnd - nameStart, StandardCharsets.UTF_8);
            return !covers(excludes, name) && (includes.isEmpty() || covers(includes, name));
        }
    }

    private byte[] takenApart(byte[] source) {
        return RawJson.object(keptMembers(RawJson.of(source), "", includes.isEmpty()))
                .toBytes();
    }

    private Map<String, RawJson> keptMembers(RawJson object, String prefix, boolean parentIncluded) {
        Map<String, RawJson> kept = new LinkedHashMap<>();
        object.members().forEach((name, value) -> {
            String path = prefix + name;
            if (covers(excludes, path)) return;
            RawJson rest = kept(value, path + ".", parentIncluded || covers(includes, path));
            if (rest != null) kept.put(name, rest);
        });
        return kept;
    }

    private @Nullable RawJson kept(RawJson value, String prefix, boolean included) {
        if (!mayMatchUnder(included ? excludes : includes, prefix)) return included ? value : null;
        if (value.isObject()) {
            Map<String, RawJson> members = keptMembers(value, prefix, included);
            return included || !members.isEmpty() ? RawJson.object(members) : null;
        }
        if (value.isArray()) {
            List<RawJson> elements = new ArrayList<>();
            for (RawJson element : value.elements()) {
                RawJson rest = kept(element, prefix, included);
                // As in OpenSearch, an element goes with its last member. One that was written empty holds a place.
                if (rest != null && (!isEmpty(rest) || isEmpty(element))) elements.add(rest);
            }
            return included || !elements.isEmpty() ? RawJson.array(elements) : null;
        }
        return included ? value : null;
    }

    private static boolean isEmpty(RawJson value) {
        return value.isObject()
                ? value.members().isEmpty()
                : value.isArray() && value.elements().isEmpty();
    }

    /** A name may itself hold dots, so a pattern can match the path at any of them. */
    private static boolean covers(List<String> patterns, String path) {
        for (String pattern : patterns) {
            for (int end = path.length(); end >= 0; end = path.lastIndexOf('.', end - 1)) {
                if (Wildcards.matches(pattern, path, end)) return true;
            }
        }
        return false;
    }

    private static boolean mayMatchUnder(List<String> patterns, String prefix) {
        for (String pattern : patterns) {
            int star = pattern.indexOf('*');
            if (pattern.startsWith(prefix) || (star >= 0 && prefix.regionMatches(0, pattern, 0, star))) return true;
        }
        return false;
    }

    private static List<String> patterns(JsonNode value) {
        List<String> patterns = new ArrayList<>();
        for (JsonNode pattern : value.isArray() ? value : List.of(value)) {
            if (!pattern.isTextual()) throw SluiceException.parsing("[_source] expects field names, not " + pattern);
            patterns.add(pattern.textValue());
        }
        return patterns;
    }

    private static List<String> commaList(@Nullable String text) {
        return text == null
                ? List.of()
                : Stream.of(text.split(","))
                        .map(String::strip)
                        .filter(name -> !name.isEmpty())
                        .toList();
    }
}
