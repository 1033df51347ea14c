package io.sluice.index.folder;

import java.util.Objects;
import java.util.stream.Stream;
import org.apache.lucene.index.CorruptIndexException;
import org.jspecify.annotations.Nullable;

/** Tells a read that met a damaged file from other failures. */
public final class Damage {
    private static final int MOST_CAUSES = 16;

    private Damage() {}

    /** Among the failure and its causes, since Lucene's packed numbers, and caches, wrap what they meet. */
    public static @Nullable CorruptIndexException behind(Throwable failure) {
        return causesOf(failure)
                .filter(CorruptIndexException.class::isInstance)
                .map(CorruptIndexException.class::cast)
                .findFirst()
                .orElse(null);
    }

    static Stream<Throwable> causesOf(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).limit(MOST_CAUSES);
    }

    /** Lucene describes an input by its file's real path, of which no link changes the last two names. */
    static boolean isIn(WholeFile file, CorruptIndexException damage) {
        int names = file.path.getNameCount();
        return damage.getResourceDescription()
                .contains(file.path.subpath(Math.max(0, names - 2), names).toString());
    }
}
