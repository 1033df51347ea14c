package io.sluice.rest.search;

import io.sluice.rest.IndexResolver;
import io.sluice.rest.Route;
import io.sluice.search.SearchService;
import java.util.List;

/** Every route that searches. */
public final class SearchEndpoints {
    public SearchEndpoints(SearchService service, IndexResolver resolver) {}

    public List<Route> routes() {
        return List.of();
    }
}
