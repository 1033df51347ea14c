package io.sluice.source;

/** Which of a source's top-level texts its reader has a use for. */
@FunctionalInterface
public interface MemberChoice {
    MemberChoice ALL = (_, _, _) -> true;

    /** The name lies between those places, and has no escapes. */
    boolean wants(byte[] source, int nameStart, int nameEnd);
}
