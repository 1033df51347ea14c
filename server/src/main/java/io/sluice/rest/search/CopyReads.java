package io.sluice.rest.search;

import io.sluice.rest.RestRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Lets gets be answered as searches are: by any copy that is fresh enough, with no primary and no request to the store. */
public final class CopyReads {
    private final Searches searches;

    CopyReads(Searches searches) {
        this.searches = searches;
    }

    /** Makes the attempt. If that fails with a 503, it is made again under the operator's default for {@code max_staleness}. */
    public <T> CompletableFuture<T> run(RestRequest request, Function<CopyReading, CompletableFuture<T>> attempt) {
        SearchParameters asked = new SearchParameters(request);
        Duration limit = searches.fallback().limit();
        if (limit == null || asked.namesStaleness()) return attempt.apply(new CopyReading(searches, asked, false));
        return searches.fallback()
                .either(
                        () -> attempt.apply(new CopyReading(searches, asked, true)),
                        () -> attempt.apply(
                                new CopyReading(searches, new SearchParameters(request, limit, null), false)));
    }
}
