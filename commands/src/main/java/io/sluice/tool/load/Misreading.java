package io.sluice.tool.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A way in which a field takes a value without complaint, and searches then see another. */
enum Misreading {
    CUT_FRACTION("has a fraction", "searches see only its whole part"),
    ROUNDED("has more than 7 digits", "searches cannot tell it from the numbers around it"),
    CODE_AS_NUMBER("has text that is no plain number", "searches see a number, which other codes share"),
    CODE_AS_DATE("has a value that is no likely date", "searches see a time, which other values match too"),
    PART_OF_A_DATE("has a year or month among other dates", "a search for it finds every date within it"),
    EMPTY_AS_FALSE("has an empty string", "searches see false"),
    QUANTITY_AS_TEXT("has numbers or dates after a first value that is text", "ranges and sorts go by the alphabet"),
    /** Every value is kept as the text that it is, so this one is only pointed out. */
    QUANTITY_IN_QUOTES("has numbers in quotes, or dates that need a format,", "ranges and sorts go by the alphabet");

    private static final Set<String> WHOLE_TYPES = Set.of("long", "integer", "short", "byte", "unsigned_long");
    private static final Set<String> DECIMAL_TYPES = Set.of("double", "float", "half_float", "scaled_float");
    private static final String GUESSED_DATE_FORMAT = "yyyy/MM/dd HH:mm:ss||yyyy/MM/dd||epoch_millis";

    final String cause;
    final String effect;

    Misreading(String cause, String effect) {
        this.cause = cause;
        this.effect = effect;
    }

    /** Of the spellings that a field's values have, those that it misreads in this way. */
    Stream<Spelling> among(Set<Spelling> seen, JsonNode field) {
        return suspects(seen, field.path("type").asText(), field).stream().filter(seen::contains);
    }

    private List<Spelling> suspects(Set<Spelling> seen, String type, JsonNode field) {
        // Whoever gives a format has said how to read the values.
        boolean isDate = type.equals("date")
                && field.path("format").asText(GUESSED_DATE_FORMAT).equals(GUESSED_DATE_FORMAT);
        return switch (this) {
            case CUT_FRACTION -> when(WHOLE_TYPES.contains(type), Spelling.FRACTION);
            case ROUNDED -> when(type.equals("float"), Spelling.MORE_THAN_A_FLOAT_HOLDS);
            case CODE_AS_NUMBER ->
                DECIMAL_TYPES.contains(type)
                        ? List.of(Spelling.CODE_LIKE_A_NUMBER, Spelling.CODE_LIKE_A_DECIMAL)
                        : when(WHOLE_TYPES.contains(type), Spelling.CODE_LIKE_A_NUMBER);
            case CODE_AS_DATE -> when(isDate, Spelling.CODE_LIKE_A_DATE);
            case PART_OF_A_DATE ->
                seen.contains(Spelling.DAY)
                        ? when(isDate, Spelling.YEAR, Spelling.MONTH)
                        : when(isDate && seen.contains(Spelling.MONTH), Spelling.YEAR);
            case EMPTY_AS_FALSE -> when(type.equals("boolean"), Spelling.EMPTY);
            // Beside real words, as 42 is beside the size M, a number is rightly text.
            case QUANTITY_AS_TEXT -> {
                boolean isText = type.equals("text") && !seen.contains(Spelling.WORD);
                yield seen.contains(Spelling.PLACEHOLDER)
                        ? when(isText, Spelling.BARE_NUMBER, Spelling.DAY)
                        : when(isText, Spelling.BARE_NUMBER);
            }
            case QUANTITY_IN_QUOTES ->
                when(
                        type.equals("text") && !seen.contains(Spelling.WORD) && !seen.contains(Spelling.BARE_NUMBER),
                        Spelling.QUOTED_FRACTION,
                        Spelling.LOCAL_DAY);
        };
    }

    private static List<Spelling> when(boolean holds, Spelling... spellings) {
        return holds ? List.of(spellings) : List.of();
    }
}
