package io.sluice.script.runtime;

import org.jspecify.annotations.Nullable;

/** An optional. It is printed and compared by what it holds. */
public interface Wrapper {
    /** Of its class in the JDK. */
    String name();

    @Nullable
    Object held();
}
