package io.sluice.history;

import io.sluice.binary.CorruptDataException;
import io.sluice.binary.UnknownFieldException;
import io.sluice.blob.BlobStore;
import io.sluice.blob.Requests;
import io.sluice.runtime.Fibers;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An object that was read until it was whole, or gave the same wrong answer three times. What a history takes for damaged it gives up, so
 * a misreading must not pass for that. For fibers only.
 *
 * @param blob null if it is missing
 * @param value null if it is missing or damaged
 */
public record ConfirmedRead<T>(
        String key, BlobStore.@Nullable Blob blob, @Nullable T value) {
    private static final int AGREEING_READS = 3;

    public static <T> ConfirmedRead<T> of(Fibers fibers, Requests requests, String key, Function<byte[], T> decoder) {
        byte[] last = null;
        for (int agreeing = 0; ; ) {
            BlobStore.Blob blob = requests.get(key);
            if (blob == null) return new ConfirmedRead<>(key, null, null);
            try {
                return new ConfirmedRead<>(key, blob, fibers.call(() -> decoder.apply(blob.bytes())));
            } catch (UnknownFieldException e) {
                throw e;
            } catch (CorruptDataException _) {
                agreeing = Arrays.equals(last, blob.bytes()) ? agreeing + 1 : 1;
                if (agreeing == AGREEING_READS) return new ConfirmedRead<>(key, blob, null);
                last = blob.bytes();
            }
        }
    }

    public T require() {
        if (value == null)
            throw new CorruptDataException(key + (blob == null ? " is missing from the bucket" : " is damaged"));
        return value;
    }
}
