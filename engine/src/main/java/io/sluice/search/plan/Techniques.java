package io.sluice.search.plan;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import io.sluice.source.Wildcards;
import java.util.List;
import java.util.stream.Stream;

/** A set of {@link Technique}s. */
public record Techniques(long bits) {
    /**
     * The switch that turns techniques off: an option of a search's body, and under {@code index.search} a dynamic setting. It
     * takes labels and patterns, and {@code *} leaves plain Lucene. It is empty by default, since it only makes searches slower. Use
     * it to check a doubtful answer, to work around a faulty technique, or to time one. See journal/search-planner.md.
     */
    public static final String OPTION = "disabled_techniques";

    public static final List<Technique> ALL = Stream.<Technique[]>of(
                    Technique.Hits.values(),
                    Technique.Total.values(),
                    Technique.Facets.values(),
                    Technique.Query.values(),
                    Technique.Cache.values())
            .flatMap(Stream::of)
            .toList();

    public static final Techniques NONE = new Techniques(0);

    /**
     * The optional techniques that a list of patterns names, or a string of them with commas.
     *
     * @throws SluiceException a 400 if a pattern names none
     */
    public static Techniques parse(JsonNode patterns) {
        Techniques all = NONE;
        for (String pattern : split(patterns)) {
            Techniques named = matching(pattern);
            if (named.equals(NONE))
                throw SluiceException.illegalArgument("[" + OPTION + "] has [" + pattern + "], which matches none of "
                        + matching("*").labels());
            all = all.and(named);
        }
        return all;
    }

    /** Those that an index's settings turn off. A name that another release stored, and this one lacks, is ignored. */
    public static Techniques disabledBy(JsonNode indexSettings) {
        JsonNode patterns = indexSettings.path("search").get(OPTION);
        return patterns == null
                ? NONE
                : split(patterns).stream().map(Techniques::matching).reduce(NONE, Techniques::and);
    }

    private static List<String> split(JsonNode patterns) {
        return JsonOptions.oneOrMany(patterns).stream()
                .flatMap(value -> Stream.of((value.isTextual() ? value.asText() : value.toString()).split(",", -1)))
                .map(String::strip)
                .filter(pattern -> !pattern.isEmpty())
                .toList();
    }

    private static Techniques matching(String pattern) {
        long bits = 0;
        for (Technique technique : ALL) {
            if (technique.isOptional() && Wildcards.matches(pattern, technique.label())) bits |= technique.bit();
        }
        return new Techniques(bits);
    }

    public Techniques and(Techniques other) {
        return other.bits == 0 ? this : new Techniques(bits | other.bits);
    }

    public boolean contains(Technique technique) {
        return (bits & technique.bit()) != 0;
    }

    public List<String> labels() {
        return ALL.stream().filter(this::contains).map(Technique::label).toList();
    }
}
