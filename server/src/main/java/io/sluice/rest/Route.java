package io.sluice.rest;

import io.sluice.capacity.Cancellable;
import io.sluice.indices.CatalogScanThreads;
import io.sluice.security.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One endpoint. For example:
 *
 * <pre>{@code
 * Route.named("count", Role.READ).on("GET POST", "/_count", "/{index}/_count").params("routing").body().to(this::count)
 * }</pre>
 *
 * @param name its label in metrics
 * @param params the query parameters that it takes. Any other is refused before the handler runs.
 * @param takesBody whether it takes a body. One that would be ignored is refused.
 * @param streamsBody whether its body is read without making a tree of it, so that it may be larger
 * @param failsByItem whether a successful answer lists items, each of which may be an error
 * @param changes whether a request that succeeded has changed something, so that its answer must not become a 429
 * @param unrepeatable whether a request that may have taken effect must not get a 503, which clients send again by themselves
 * @param hasRoom null unless overload refuses its requests before they are read
 */
public record Route(
        String name,
        Role role,
        List<Address> addresses,
        Set<String> params,
        boolean takesBody,
        boolean streamsBody,
        boolean failsByItem,
        boolean changes,
        boolean unrepeatable,
        @Nullable Predicate<RestRequest> hasRoom,
        Handler handler) {

    /** A method and a path, in which <code>{name}</code> stands for one segment. A literal segment outranks it. */
    public record Address(String method, String path) {}

    /**
     * Runs on an event loop, or on a worker if the body is large, so it may parse but must not block. A {@link
     * SluiceException} that it throws or fails with becomes the answer. If the client of a reading route leaves, the future is cancelled. A change runs to its end.
     */
    @FunctionalInterface
    public interface Handler {
        CompletableFuture<RestResponse> handle(RestRequest request);
    }

    public static Builder named(String name, Role role) {
        return new Builder(name, role);
    }

    /** Collects a route's parts. */
    public static final class Builder {
        private final String name;
        private final Role role;
        private final List<Address> addresses = new ArrayList<>();
        private final Set<String> params = new HashSet<>();
        private boolean takesBody;
        private boolean streamsBody;
        private boolean failsByItem;
        private boolean changes;
        private boolean unrepeatable;
        private boolean surveys;
        private @Nullable Predicate<RestRequest> hasRoom;

        private Builder(String name, Role role) {
            this.name = name;
            this.role = role;
            this.streamsBody = role == Role.WRITE;
            this.changes = role != Role.READ;
        }

        /** Adds each path under each of the methods, which are separated by spaces. */
        public Builder on(String methods, String... paths) {
            for (String method : methods.split(" ", -1)) {
                for (String path : paths) addresses.add(new Address(method, path));
            }
            return this;
        }

        public Builder params(String... names) {
            return params(List.of(names));
        }

        public Builder params(Collection<String> names) {
            params.addAll(names);
            return this;
        }

        public Builder body() {
            takesBody = true;
            return this;
        }

        public Builder streamedBody() {
            streamsBody = true;
            return body();
        }

        public Builder failsByItem() {
            failsByItem = true;
            return this;
        }

        /** For a route that a reader may use, and whose answer cannot be asked for again. */
        public Builder changes() {
            changes = true;
            return this;
        }

        public Builder unrepeatable() {
            unrepeatable = true;
            return this;
        }

        /** For a route whose work grows with the catalog. Its handler is run by {@link CatalogScanThreads}. */
        public Builder surveys() {
            surveys = true;
            return this;
        }

        /** Its requests get a 429, unread, while there is no room for them or the network thread is behind. */
        public Builder shedUnless(Predicate<RestRequest> room) {
            hasRoom = room;
            return this;
        }

        public Route to(Handler handler) {
            return new Route(
                    name,
                    role,
                    List.copyOf(addresses),
                    Set.copyOf(params),
                    takesBody,
                    streamsBody,
                    failsByItem,
                    changes,
                    unrepeatable,
                    hasRoom,
                    surveys
                            ? request -> Cancellable.then(
                                    CatalogScanThreads.run(() -> handler.handle(request)), answer -> answer)
                            : handler);
        }
    }
}
