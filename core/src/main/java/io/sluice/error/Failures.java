package io.sluice.error;

import com.fasterxml.jackson.databind.JsonMappingException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Helpers for the exceptions that futures carry. */
public final class Failures {
    private Failures() {}

    /** Waits for the future, and throws its failure unwrapped. */
    public static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw unwrap(e) instanceof RuntimeException cause ? cause : e;
        }
    }

    /** The failure itself, without the wrappers that futures put around it, or Jackson around a refusal that it met as it wrote. */
    public static Throwable unwrap(Throwable failure) {
        Throwable cause = failure.getCause();
        boolean wrapper = failure instanceof CompletionException || failure instanceof ExecutionException;
        if (wrapper && cause != null) return unwrap(cause);
        Throwable checked = failure instanceof UncheckedIOException ? cause : failure;
        return checked instanceof JsonMappingException && checked.getCause() instanceof SluiceException refusal
                ? refusal
                : failure;
    }
}
