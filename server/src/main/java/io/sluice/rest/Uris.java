package io.sluice.rest;

import io.sluice.error.SluiceException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Splits a request's path and query, and only then decodes them, so that an id may hold any character. */
final class Uris {
    private Uris() {}

    /** One trailing slash is ignored. */
    static List<String> segments(String path) {
        List<String> segments = new ArrayList<>(4);
        int start = path.startsWith("/") ? 1 : 0;
        while (start < path.length()) {
            int slash = path.indexOf('/', start);
            int end = slash < 0 ? path.length() : slash;
            // A plus stands for a space only in a query.
            segments.add(decode(path.substring(start, end).replace("+", "%2B")));
            start = end + 1;
        }
        return segments;
    }

    static Map<String, String> parameters(@Nullable String query) {
        Map<String, String> parameters = new HashMap<>();
        if (query == null) return parameters;
        for (String pair : query.split("&", -1)) {
            if (pair.isEmpty()) continue;
            int equals = pair.indexOf('=');
            String name = decode(equals < 0 ? pair : pair.substring(0, equals));
            String value = equals < 0 ? "" : decode(pair.substring(equals + 1));
            String earlier = parameters.put(name, value);
            if (earlier != null && !earlier.equals(value)) {
                throw SluiceException.illegalArgument("parameter [" + name + "] is given twice, with different values");
            }
        }
        return parameters;
    }

    /** Bad UTF-8 is refused: replacing it would make two different ids the same. Each character given is one byte. */
    private static String decode(String text) {
        if (isPlain(text)) return text;
        try {
            byte[] bytes = URLDecoder.decode(text, StandardCharsets.ISO_8859_1).getBytes(StandardCharsets.ISO_8859_1);
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString();
        } catch (IllegalArgumentException | CharacterCodingException e) {
            throw SluiceException.illegalArgument("[" + text + "] in the URL is not percent-encoded UTF-8");
        }
    }

    private static boolean isPlain(String text) {
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            if (c == '%' || c == '+' || c > 127) return false;
        }
        return true;
    }
}
