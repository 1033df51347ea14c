package io.sluice.write;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a write is about: an id's document with its delete marker, or one of the id's markers in another {@link MarkerScope}.
 *
 * <p>Each key has a <em>name</em> that no other key has, by which a shard's files of markers are sorted. A document's is its id,
 * and the others' have a prefix. An id that would read as another key's name is escaped, so every id is a user's to choose.
 */
public record MarkerKey(MarkerScope scope, String id) {
    private static final char PREFIX = '\uFFFF';
    private static final String CARRIED = PREFIX + "\0";
    private static final String LEFT_OUT = PREFIX + "\1";
    private static final String ESCAPED = PREFIX + "\2";
    private static final String REPLACED_ORIGINAL = PREFIX + "\3";
    private static final Pattern ORIGIN = Pattern.compile(CARRIED + "(\\d{1,9})/(\\d{1,10}) (\\d{1,9}) ");

    public static MarkerKey ofDocument(String id) {
        return new MarkerKey(MarkerScope.DOCUMENT, id);
    }

    public boolean isDocument() {
        return scope.isDocument();
    }

    public String name() {
        String own = switch (scope.kind()) {
            case DELETED -> isItsOwnName(id) ? id : ESCAPED + id;
            case LEFT_OUT -> LEFT_OUT + id;
            case REPLACED_ORIGINAL -> REPLACED_ORIGINAL + id;
        };
        MarkerScope.Origin origin = scope.origin();
        if (origin == null) return own;
        return CARRIED + origin.spread().shards() + "/" + origin.spread().slots() + " " + origin.shard() + " " + own;
    }

    /** Whether a document's id needs no escape. */
    public static boolean isItsOwnName(String id) {
        return id.isEmpty() || id.charAt(0) != PREFIX || ofName(id).equals(ofDocument(id));
    }

    /** The reverse of {@link #name}. It takes any text. */
    public static MarkerKey ofName(String name) {
        if (name.isEmpty() || name.charAt(0) != PREFIX) return ofDocument(name);
        String rest = name.substring(Math.min(name.length(), ESCAPED.length()));
        if (name.startsWith(LEFT_OUT)) return new MarkerKey(MarkerScope.LEFT_OUT, rest);
        if (name.startsWith(REPLACED_ORIGINAL)) return new MarkerKey(MarkerScope.REPLACED_ORIGINAL, rest);
        if (name.startsWith(ESCAPED)) return ofDocument(isItsOwnName(rest) ? name : rest);
        Matcher origin = ORIGIN.matcher(name);
        if (!origin.lookingAt()) return ofDocument(name);
        MarkerKey carried = ofName(name.substring(origin.end()));
        try {
            var spread = new Routing.Spread(Integer.parseInt(origin.group(1)), Integer.parseInt(origin.group(2)));
            return new MarkerKey(carried.scope.carriedFrom(spread, Integer.parseInt(origin.group(3))), carried.id);
        } catch (NumberFormatException _) {
            return ofDocument(name);
        }
    }
}
