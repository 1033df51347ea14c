package io.sluice.access;

import io.sluice.error.SluiceException;
import io.sluice.schema.Tag;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's API keys and named roles. It is a part of the catalog, and no snapshot has it, so no restore brings a revoked key back.
 *
 * @param keys by id
 */
public record Keyring(@Tag(1) List<ApiKey> keys, @Tag(2) List<NamedRole> roles) {
    public static final Keyring EMPTY = new Keyring(List.of(), List.of());

    /** Every node reads the catalog whole. It is about 11,000 keys with one pattern each. */
    private static final long MAX_KEY_BYTES = 2 << 20;

    /** So that no team can take the room of the others. */
    private static final long MAX_KEY_BYTES_OF_A_TEAM = MAX_KEY_BYTES / 8;

    private static final long MAX_ROLE_BYTES = 512 << 10;

    /** How long a key that has ended is still listed, if there is room. */
    private static final Duration ENDED_KEPT = Duration.ofDays(7);

    public Keyring {
        keys = keys.stream().sorted(Comparator.comparing(ApiKey::id)).toList();
        roles = roles.stream().sorted(Comparator.comparing(NamedRole::name)).toList();
    }

    public @Nullable ApiKey key(String id) {
        int low = 0;
        int high = keys.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            int order = keys.get(middle).id().compareTo(id);
            if (order == 0) return keys.get(middle);
            if (order < 0) low = middle + 1;
            else high = middle;
        }
        return null;
    }

    /**
     * With one more key, or a 400 if there is no room. Keys that had ended by {@code now} make way, the longest ended first. But one
     * whose jobs go on stays, so that it can still be revoked, and so that a job whose key is missing knows that it must end.
     */
    public Keyring with(ApiKey key, boolean byAdmin, long now, Predicate<ApiKey> hasJobs) {
        Predicate<ApiKey> inUse = other -> other.endAt(now) == null || (!other.cancelsJobs() && hasJobs.test(other));
        List<ApiKey> live = keys.stream().filter(inUse).toList();
        long bytes = key.bytes() + bytesOf(live.stream());
        if (bytes > MAX_KEY_BYTES) throw full("the cluster's keys", MAX_KEY_BYTES);
        if (!byAdmin
                && key.bytes()
                                + bytesOf(live.stream()
                                        .filter(other -> other.maker().equals(key.maker())))
                        > MAX_KEY_BYTES_OF_A_TEAM)
            throw full("the keys made by [" + key.maker() + "]", MAX_KEY_BYTES_OF_A_TEAM);
        List<ApiKey> next = new ArrayList<>(live);
        next.add(key);
        for (ApiKey ended : endedLately(now)) {
            if (inUse.test(ended)) continue;
            bytes += ended.bytes();
            // Its jobs end within seconds, and until then their runners must find it.
            if (bytes <= MAX_KEY_BYTES || hasJobs.test(ended)) next.add(ended);
        }
        return new Keyring(next, roles);
    }

    private List<ApiKey> endedLately(long now) {
        return keys.stream()
                .filter(key -> key.endAt(now) != null && now - key.endMillis() < ENDED_KEPT.toMillis())
                .sorted(Comparator.comparingLong(ApiKey::endMillis).reversed())
                .toList();
    }

    private static long bytesOf(Stream<ApiKey> keys) {
        return keys.mapToLong(ApiKey::bytes).sum();
    }

    private static SluiceException full(String what, long mostBytes) {
        return SluiceException.illegalArgument(
                what + " may take " + (mostBytes >> 10) + " KB together. Revoke or delete some");
    }

    /** Those keys, the keys that they made, and so on. */
    public List<ApiKey> withOffspring(Collection<ApiKey> chosen) {
        Set<String> ids = new HashSet<>(chosen.stream().map(ApiKey::id).toList());
        for (int before = 0; before < ids.size(); ) {
            before = ids.size();
            keys.stream().filter(key -> ids.contains(key.maker())).forEach(key -> ids.add(key.id()));
        }
        return keys.stream().filter(key -> ids.contains(key.id())).toList();
    }

    /** Revokes those keys and their offspring, which whoever stole one may have made. It needs no room. */
    public Keyring revoking(Collection<ApiKey> chosen, long nowMillis, boolean keepsJobs) {
        Set<ApiKey> ending = new HashSet<>(withOffspring(chosen));
        return new Keyring(
                keys.stream()
                        .map(key -> ending.contains(key) ? key.revokedAt(nowMillis, keepsJobs) : key)
                        .toList(),
                roles);
    }

    /** It takes the place of any of its name. */
    public Keyring with(NamedRole role) {
        List<NamedRole> next = new ArrayList<>(withoutRole(role.name()).roles);
        next.add(role);
        if (next.stream().mapToLong(each -> each.descriptors().length()).sum() > MAX_ROLE_BYTES)
            throw full("the cluster's roles", MAX_ROLE_BYTES);
        return new Keyring(keys, next);
    }

    public Keyring withoutRole(String name) {
        return new Keyring(
                keys, roles.stream().filter(role -> !role.name().equals(name)).toList());
    }
}
