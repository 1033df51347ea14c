package io.sluice.rest.document;

import io.sluice.mapping.Schemas;
import io.sluice.rest.IndexCreator;
import io.sluice.rest.IndexResolver;
import io.sluice.rest.Route;
import io.sluice.write.WriteRouter;
import java.util.ArrayList;
import java.util.List;

/** Every route of this package. */
public final class DocumentEndpoints {
    private final List<Route> routes = new ArrayList<>();

    public DocumentEndpoints(WriteRouter router, IndexResolver resolver, IndexCreator creator, Schemas schemas) {
        Dispatcher dispatcher = new Dispatcher(router, resolver, creator, schemas);
        routes.addAll(new WriteEndpoints(dispatcher).routes());
        routes.addAll(new GetEndpoints(dispatcher).routes());
        routes.addAll(new PublishEndpoints(router, resolver).routes());
    }

    public List<Route> routes() {
        return List.copyOf(routes);
    }
}
