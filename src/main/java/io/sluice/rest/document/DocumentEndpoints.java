package io.sluice.rest.document;

import io.sluice.mapping.Schemas;
import io.sluice.rest.IndexCreator;
import io.sluice.rest.IndexExpression;
import io.sluice.rest.IndexResolver;
import io.sluice.rest.Route;
import io.sluice.security.Role;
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
        routes.add(Route.named("delete_by_query", Role.WRITE)
                .on("POST", "/{index}/_delete_by_query")
                .params("routing", "conflicts", "max_docs", "refresh", "wait_for_completion")
                .params(IndexExpression.PARAMS)
                .body()
                .to(request ->
                        new DeleteByQuery(router, request).start(resolver.resolve(IndexExpression.of(request)))));
    }

    public List<Route> routes() {
        return List.copyOf(routes);
    }
}
