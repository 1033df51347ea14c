package io.sluice.access;

import io.sluice.error.SluiceException;
import io.sluice.json.Json;
import org.jspecify.annotations.Nullable;

/**
 * A request for a new key, and the rule that none is stronger than its maker: in what it may do, in how long it lasts, or in how soon a
 * revocation ends it.
 *
 * @param descriptors null for what its maker has
 * @param lifeMillis 0 for no end of its own
 */
public record KeyOrder(
        String name, @Nullable String descriptors, String metadata, long lifeMillis, long maxStalenessMillis) {
    /** The key, or a 4xx. The keyring must be the one that it enters, or its maker might be revoked without it. */
    public ApiKey carryOut(KeySecret secret, String maker, Grants makers, Keyring keyring, long nowMillis) {
        ApiKey parent = keyring.key(maker);
        if (KeySecret.isId(maker) && (parent == null || parent.endAt(nowMillis) != null))
            throw Refusals.unauthorized("the API key [" + maker + "] has ended");
        boolean byAdmin = makers.has(ClusterPrivilege.ALL);
        // A line of makers could pass any limit on the room of each.
        Grants most = byAdmin ? makers : makers.withoutMakingKeys();
        String roles = descriptors != null
                ? descriptors
                : RoleDescriptors.text(Json.object().set("inherited", most.toJson()));
        Grants asked = RoleDescriptors.parseAll(RoleDescriptors.tree(roles));
        String lack = most.lackOf(asked);
        if (lack != null) throw Refusals.forbidden("the key would have " + lack + ", which its maker cannot give");
        if (maxStalenessMillis > 0 && !byAdmin)
            throw Refusals.forbidden("only an admin may give a key [max_staleness], since that delays its revocation");
        if (maxStalenessMillis > 0 && !asked.onlyReads())
            throw SluiceException.illegalArgument("[max_staleness] is only for a key that can change nothing");
        return new ApiKey(
                secret.id(),
                name,
                maker,
                secret.hash(),
                roles,
                metadata,
                nowMillis,
                expiry(parent == null ? 0 : parent.expiresMillis(), nowMillis),
                0,
                maxStalenessMillis,
                false);
    }

    private long expiry(long makersMillis, long nowMillis) {
        if (lifeMillis == 0) return makersMillis;
        return makersMillis == 0 ? nowMillis + lifeMillis : Math.min(makersMillis, nowMillis + lifeMillis);
    }
}
