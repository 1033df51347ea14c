package io.sluice.access;

import io.sluice.schema.Tag;
import org.jspecify.annotations.Nullable;

/**
 * An API key as it is stored. Its times are of the wall clock.
 *
 * @param maker the name of the sender that made it, which for another key is that key's id
 * @param hash of its secret. See {@link KeySecret}
 * @param descriptors its roles by name, as JSON
 * @param expiresMillis 0 for never
 * @param revokedMillis 0 if it has not been
 * @param maxStalenessMillis if over 10 s, how old a list of keys may be for a node to go on accepting it
 * @param cancelsJobs whether its revocation ends the jobs that it has started
 */
public record ApiKey(
        @Tag(1) String id,
        @Tag(2) String name,
        @Tag(3) String maker,
        @Tag(4) String hash,
        @Tag(5) String descriptors,
        @Tag(6) String metadata,
        @Tag(7) long createdMillis,
        @Tag(8) long expiresMillis,
        @Tag(9) long revokedMillis,
        @Tag(10) long maxStalenessMillis,
        @Tag(11) boolean cancelsJobs) {
    /** Its tags, lengths and times. */
    private static final int FIXED_BYTES = 40;

    /** It parses them each time. */
    public Grants grants() {
        return RoleDescriptors.parseAll(RoleDescriptors.tree(descriptors));
    }

    public boolean isRevoked() {
        return revokedMillis != 0;
    }

    /** Why it no longer works, or null if it does. */
    public @Nullable String endAt(long nowMillis) {
        if (isRevoked()) return "has been revoked";
        return expiresMillis != 0 && nowMillis >= expiresMillis ? "has expired" : null;
    }

    /** When it was revoked or expires, whichever is first. */
    public long endMillis() {
        return Math.min(
                isRevoked() ? revokedMillis : Long.MAX_VALUE, expiresMillis == 0 ? Long.MAX_VALUE : expiresMillis);
    }

    /** A second revocation can still cancel the jobs that the first has kept. */
    ApiKey revokedAt(long nowMillis, boolean keepsJobs) {
        return new ApiKey(
                id,
                name,
                maker,
                hash,
                descriptors,
                metadata,
                createdMillis,
                expiresMillis,
                isRevoked() ? revokedMillis : Math.max(1, nowMillis),
                maxStalenessMillis,
                cancelsJobs || !keepsJobs);
    }

    /** About what it takes in the catalog. */
    long bytes() {
        return (long) FIXED_BYTES
                + id.length()
                + name.length()
                + maker.length()
                + hash.length()
                + descriptors.length()
                + metadata.length();
    }
}
