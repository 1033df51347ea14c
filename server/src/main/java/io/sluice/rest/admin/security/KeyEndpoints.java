package io.sluice.rest.admin.security;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.sluice.access.ApiKey;
import io.sluice.access.KeyOrder;
import io.sluice.access.KeySecret;
import io.sluice.access.Keyring;
import io.sluice.access.RoleDescriptors;
import io.sluice.error.SluiceException;
import io.sluice.indices.metadata.Bodies;
import io.sluice.job.JobRecord;
import io.sluice.job.JobService;
import io.sluice.json.Json;
import io.sluice.json.JsonOptions;
import io.sluice.json.TimeValues;
import io.sluice.rest.RestRequest;
import io.sluice.rest.RestResponse;
import io.sluice.rest.Route;
import io.sluice.rest.admin.indices.ChangeRequests;
import io.sluice.runtime.Clock;
import io.sluice.security.Role;
import io.sluice.security.User;
import io.sluice.source.Wildcards;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** {@code _security/api_key}, as in Elasticsearch. An admin sees and revokes every key, and others those that they made. */
record KeyEndpoints(KeyringEditor keyring, JobService jobs) {
    private static final String PATH = "/_security/api_key";
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final int MAX_NAME_LENGTH = 256;
    private static final int MAX_METADATA_BYTES = 1_024;
    private static final Duration LONGEST = Duration.ofDays(36_500);

    /** Which keys a request means. A part that is null or empty leaves none out. */
    private record Choice(
            List<String> ids,
            @Nullable String name,
            @Nullable String maker,
            boolean own) {
        List<ApiKey> among(Keyring all, User user) {
            return all.keys().stream()
                    .filter(key -> (user.isAdmin() && !own)
                            || key.maker().equals(user.name())
                            || (key.id().equals(user.name()) && ids.contains(key.id())))
                    .filter(key -> ids.isEmpty() || ids.contains(key.id()))
                    .filter(key -> name == null || Wildcards.matches(name, key.name()))
                    .filter(key -> maker == null || maker.equals(key.maker()))
                    .toList();
        }
    }

    List<Route> routes() {
        // Every change is seen at once, so [refresh] asks for what happens anyway.
        return List.of(
                Route.named("security.create_api_key", Role.ADMIN)
                        .on("PUT POST", PATH)
                        .params(ChangeRequests.TIMEOUTS)
                        .params("refresh")
                        .body()
                        .to(this::create),
                Route.named("security.get_api_key", Role.ADMIN)
                        .on("GET", PATH)
                        .params("id", "name", "username", "owner", "active_only")
                        .to(this::list),
                Route.named("security.invalidate_api_key", Role.ADMIN)
                        .on("DELETE", PATH)
                        .params(ChangeRequests.TIMEOUTS)
                        .body()
                        .to(this::revoke));
    }

    private CompletableFuture<RestResponse> create(RestRequest request) {
        KeyOrder order = orderIn(request);
        User maker = request.user();
        KeySecret secret = KeySecret.random(RANDOM);
        AtomicReference<ApiKey> made = new AtomicReference<>();
        return CompletableFuture.supplyAsync(this::keysWithJobs, Thread::startVirtualThread)
                .thenCompose(hasJobs -> keyring.edit(request, keys -> {
                    ApiKey key = order.carryOut(secret, maker.name(), maker.grants(), keys, System.currentTimeMillis());
                    made.set(key);
                    return keys.with(
                            key, maker.isAdmin(), Clock.SYSTEM.wallReadings().earliestNow(), hasJobs);
                }))
                .thenApply(acknowledged -> {
                    ObjectNode answer = Json.object().put("id", secret.id()).put("name", order.name());
                    long expires = Objects.requireNonNull(made.get()).expiresMillis();
                    if (expires != 0) answer.put("expiration", expires);
                    answer.put("api_key", secret.secret()).put("encoded", secret.encoded());
                    return RestResponse.ok(acknowledged ? answer : answer.put("acknowledged", false));
                });
    }

    /** A job whose record cannot be read may be any key's. It blocks. */
    private Predicate<ApiKey> keysWithJobs() {
        try {
            Set<String> owners = new HashSet<>();
            for (Optional<JobRecord.Label> job : jobs.unfinishedLabels().values()) {
                if (job.isEmpty()) return _ -> true;
                owners.add(job.get().caller().user());
            }
            return key -> owners.contains(key.id());
        } catch (CancellationException _) {
            return _ -> true;
        }
    }

    private static KeyOrder orderIn(RestRequest request) {
        JsonOptions body = new JsonOptions(request.json(), "an API key", SluiceException::illegalArgument);
        String name = body.requireText("name");
        JsonNode roles = body.get("role_descriptors");
        JsonNode metadata = body.get("metadata");
        long lifeMillis = millisOf(body, "expiration");
        long maxStalenessMillis = millisOf(body, "max_staleness");
        body.finish();
        if (name.isEmpty() || name.length() > MAX_NAME_LENGTH)
            throw body.invalid("name", "must have 1 to " + MAX_NAME_LENGTH + " characters");
        String notes =
                metadata == null ? "{}" : Bodies.anyObject(metadata, "metadata").toString();
        if (notes.length() > MAX_METADATA_BYTES)
            throw body.invalid("metadata", "may have " + MAX_METADATA_BYTES + " bytes");
        boolean inherits = roles == null || (roles.isObject() && roles.isEmpty());
        // In Elasticsearch a forgotten member would make an admin's key, which then goes to a team.
        if (inherits && request.user().isAdmin())
            throw body.error("needs [role_descriptors]. For one that may do everything, give"
                    + " {\"admin\": {\"cluster\": [\"all\"]}}");
        return new KeyOrder(
                name,
                inherits ? null : RoleDescriptors.text(Objects.requireNonNull(roles)),
                notes,
                lifeMillis,
                maxStalenessMillis);
    }

    private static long millisOf(JsonOptions body, String name) {
        String text = body.text(name);
        if (text == null) return 0;
        Duration time = TimeValues.parse(name, text);
        if (time.compareTo(LONGEST) > 0 || time.toMillis() < 1)
            throw body.invalid(name, "must be from 1ms to " + LONGEST.toDays() + "d");
        return time.toMillis();
    }

    private CompletableFuture<RestResponse> list(RestRequest request) {
        var choice = new Choice(
                request.list("id"), request.param("name"), request.param("username"), request.flag("owner", false));
        boolean activeOnly = request.flag("active_only", false);
        return keyring.read(keys -> {
            long now = System.currentTimeMillis();
            ObjectNode answer = Json.object();
            ArrayNode listed = answer.putArray("api_keys");
            choice.among(keys, request.user()).stream()
                    .filter(key -> !activeOnly || key.endAt(now) == null)
                    .sorted(Comparator.comparingLong(ApiKey::createdMillis))
                    .forEach(key -> describe(key, listed.addObject()));
            return RestResponse.ok(answer);
        });
    }

    private static void describe(ApiKey key, ObjectNode json) {
        json.put("id", key.id()).put("name", key.name()).put("creation", key.createdMillis());
        if (key.expiresMillis() != 0) json.put("expiration", key.expiresMillis());
        json.put("invalidated", key.isRevoked());
        if (key.isRevoked()) json.put("invalidation", key.revokedMillis());
        if (key.maxStalenessMillis() != 0) json.put("max_staleness", key.maxStalenessMillis() + "ms");
        json.put("username", key.maker())
                .putRawValue("metadata", new RawValue(key.metadata()))
                .putRawValue("role_descriptors", new RawValue(key.descriptors()));
    }

    private CompletableFuture<RestResponse> revoke(RestRequest request) {
        JsonOptions body = new JsonOptions(request.json(), "a revocation", SluiceException::illegalArgument);
        boolean namesIds = body.get("ids") != null || body.get("id") != null;
        var choice = new Choice(
                body.texts(body.get("ids") != null ? "ids" : "id"),
                body.text("name"),
                body.text("username"),
                body.flag("owner", false));
        if (body.get("ids") != null && body.get("id") != null) throw body.error("takes [ids] or [id], not both");
        boolean keepsJobs = body.flag("keep_jobs", false);
        body.finish();
        // A script's empty list must not revoke every key.
        if (choice.ids().isEmpty() && (namesIds || (choice.name() == null && choice.maker() == null && !choice.own())))
            throw body.error("needs some [ids], a [name], a [username] or [owner]");
        // Whoever pastes the leaked key itself must not get a 200, nor have it copied into the audit log.
        if (!choice.ids().stream().allMatch(KeySecret::isId))
            throw body.invalid(
                    "ids",
                    "takes only ids, such as [key-3fa1c2d4e5b60718]. GET /_security/_authenticate shows a key's id");
        AtomicReference<List<ApiKey>> found = new AtomicReference<>(List.of());
        return keyring.editEverywhere(
                request,
                keys -> {
                    List<ApiKey> chosen = choice.among(keys, request.user());
                    found.set(keys.withOffspring(chosen));
                    return keys.revoking(chosen, Clock.SYSTEM.wallReadings().latestNow(), keepsJobs);
                },
                () -> revoked(choice.ids(), Objects.requireNonNull(found.get())));
    }

    /** @param found as they were before */
    private static ObjectNode revoked(List<String> asked, List<ApiKey> found) {
        ObjectNode answer = Json.object();
        ArrayNode now = answer.putArray("invalidated_api_keys");
        ArrayNode before = answer.putArray("previously_invalidated_api_keys");
        found.forEach(key -> (key.isRevoked() ? before : now).add(key.id()));
        List<String> missing = asked.stream()
                .filter(id -> found.stream().noneMatch(key -> key.id().equals(id)))
                .toList();
        answer.put("error_count", missing.size());
        missing.forEach(id -> answer.withArrayProperty("error_details")
                .addObject()
                .put("type", "resource_not_found_exception")
                .put("reason", "there is no API key [" + id + "] that the sender may revoke"));
        return answer;
    }
}
