package io.sluice.json;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * What a JSON text holds, counted without parsing it, to tell beforehand how much memory that will take. The text need not be
 * well formed.
 *
 * @param values of any kind, objects and arrays included
 * @param members those values that have a name
 */
public record JsonSize(long textBytes, long values, long members, int depth) {
    /** An empty object in a tree, with its place in its parent. */
    private static final int BYTES_PER_VALUE = 80;

    /** A name and its entry in a map. */
    private static final int BYTES_PER_MEMBER = 72;

    public static JsonSize of(byte[] text) {
        long values = 1;
        long members = 0;
        int depth = 0;
        int deepest = 0;
        for (int i = 0; i < text.length; i++) {
            switch (text[i]) {
                case '"' -> i = endOfString(text, i + 1);
                case ',' -> values++;
                case ':' -> members++;
                case '{', '[' -> {
                    values++;
                    deepest = Math.max(deepest, ++depth);
                }
                case '}', ']' -> depth--;
                default -> {}
            }
        }
        return new JsonSize(text.length, values, members, deepest);
    }

    private static int endOfString(byte[] text, int start) {
        int i = JsonMembers.quoteOrBackslashIn(text, start);
        while (i < text.length && text[i] != '"') i = JsonMembers.quoteOrBackslashIn(text, i + 2);
        return i;
    }

    /** For the text as a tree, whose strings may take two bytes a character. */
    public long treeBytes() {
        return treeBytes(values);
    }

    /** The same for a tree that exists. */
    public static long treeBytes(JsonNode tree) {
        long bytes = BYTES_PER_VALUE + (tree.isTextual() ? 2L * tree.textValue().length() : 0);
        for (JsonNode child : tree) bytes += treeBytes(child);
        for (var member : tree.properties())
            bytes += BYTES_PER_MEMBER + 2L * member.getKey().length();
        return bytes;
    }

    /** The same for a reader that keeps at most that many values. */
    public long treeBytes(long mostValues) {
        return 2 * textBytes + BYTES_PER_VALUE * Math.min(values, mostValues) + BYTES_PER_MEMBER * members;
    }
}
