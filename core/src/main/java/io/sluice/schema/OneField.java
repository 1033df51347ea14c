package io.sluice.schema;

import java.util.Collection;
import java.util.List;

/** Messages that hold one value. To add a field to one, declare a record whose fixed part is that value: the bytes are the same. */
public final class OneField {
    private record Flag(boolean value) {}

    private record Count(long value) {}

    private record Text(String value) {}

    private record Texts(List<String> values) {}

    private OneField() {}

    public static byte[] of(boolean flag) {
        return Records.toBytes(new Flag(flag));
    }

    public static byte[] of(long number) {
        return Records.toBytes(new Count(number));
    }

    public static byte[] of(String string) {
        return Records.toBytes(new Text(string));
    }

    public static byte[] of(Collection<String> strings) {
        return Records.toBytes(new Texts(List.copyOf(strings)));
    }

    public static boolean flag(byte[] message) {
        return Records.fromBytes(message, Flag.class).value();
    }

    public static long number(byte[] message) {
        return Records.fromBytes(message, Count.class).value();
    }

    public static String string(byte[] message) {
        return Records.fromBytes(message, Text.class).value();
    }

    public static List<String> strings(byte[] message) {
        return Records.fromBytes(message, Texts.class).values();
    }
}
