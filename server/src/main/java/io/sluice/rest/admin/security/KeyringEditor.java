package io.sluice.rest.admin.security;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.access.Keyring;
import io.sluice.binary.Formats;
import io.sluice.error.SluiceException;
import io.sluice.indices.IndexResolver;
import io.sluice.indices.metadata.CatalogEditor;
import io.sluice.indices.metadata.Narrowing;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.admin.indices.ChangeRequests;
import io.sluice.runtime.SafetyTimes;
import io.sluice.security.User;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Reads and changes the keyring for a request. */
record KeyringEditor(IndexResolver resolver, CatalogEditor editor) {
    CompletableFuture<RestResponse> read(Function<Keyring, RestResponse> answer) {
        return resolver.surveyLatest(
                catalog -> answer.apply(catalog.extensions().keyring()));
    }

    /** Completes with whether every node goes by the change. The function may run several times. */
    CompletableFuture<Boolean> edit(RestRequest request, UnaryOperator<Keyring> change) {
        // A key that seemed to confine its holder would not.
        if (request.user().equals(User.ANYONE))
            throw SluiceException.illegalArgument(
                    "keys and roles need nodes that are started with --security. This one lets everybody in");
        Formats.requireLevel(Formats.TAGGED_LEVEL, "keys and roles");
        return editor.edit(
                new Narrowing(catalog -> catalog.with(catalog.extensions()
                        .with(change.apply(catalog.extensions().keyring())))),
                ChangeRequests.terms(request),
                ChangeRequests.timeout(request));
    }

    /** For a change that may take rights away. A script that looks only at the status must not take it to hold too soon. */
    CompletableFuture<RestResponse> editEverywhere(
            RestRequest request, UnaryOperator<Keyring> change, Supplier<ObjectNode> answer) {
        return edit(request, change).thenApply(acknowledged -> {
            if (acknowledged) return RestResponse.ok(answer.get());
            throw new SluiceException(
                    503,
                    "cluster_block_exception",
                    "the change is stored, but some node has not confirmed it, and may go by the old keys and roles"
                            + " until " + SafetyTimes.OLD_CATALOGS_LAST / 1_000 + " s after it was stored");
        });
    }
}
