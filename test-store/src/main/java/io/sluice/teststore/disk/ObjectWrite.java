package io.sluice.teststore.disk;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A request to change one path.
 *
 * @param staged the body that it brought, which is deleted if the write is refused
 * @param change run at the instant of the commit; it may throw an S3Error to refuse
 */
public record ObjectWrite(
        String client,
        String path,
        Precondition condition,
        @Nullable DataFile staged,
        Function<StoreContents, Change> change) {}
