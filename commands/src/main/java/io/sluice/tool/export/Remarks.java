package io.sluice.tool.export;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** OpenSearch takes a document with a byte order mark or with comments, and copies those into its answers, which are then not JSON. */
final class Remarks {
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);
    private static final byte[] LINE_COMMENT = {'/', '/'};
    private static final byte[] BLOCK_START = {'/', '*'};
    private static final byte[] BLOCK_END = {'*', '/'};

    private Remarks() {}

    /** Overwrites with spaces those that stand outside strings, and returns the same array. */
    static byte[] blank(byte[] json) {
        for (int at = 0; at < json.length; at++) {
            int start = at;
            if (json[at] == '"') {
                while (++at < json.length && json[at] != '"') if (json[at] == '\\') at++;
                continue;
            } else if (has(json, at, BYTE_ORDER_MARK)) {
                at += BYTE_ORDER_MARK.length;
            } else if (has(json, at, LINE_COMMENT)) {
                while (at < json.length && json[at] != '\n' && json[at] != '\r') at++;
            } else if (has(json, at, BLOCK_START)) {
                at += BLOCK_START.length;
                while (at < json.length && !has(json, at, BLOCK_END)) at++;
                at = Math.min(json.length, at + BLOCK_END.length);
            } else {
                continue;
            }
            Arrays.fill(json, start, at--, (byte) ' ');
        }
        return json;
    }

    private static boolean has(byte[] json, int at, byte[] mark) {
        return json[at] == mark[0]
                && Arrays.equals(json, at, Math.min(json.length, at + mark.length), mark, 0, mark.length);
    }
}
