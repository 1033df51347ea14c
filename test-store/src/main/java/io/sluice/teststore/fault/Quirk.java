package io.sluice.teststore.fault;

import com.fasterxml.jackson.annotation.JsonProperty;

/** Ways in which other stores differ from S3, or are set up, that Sluice must notice. */
public enum Quirk {
    /** A condition is tested when the request arrives, and not again when it is applied. */
    @JsonProperty("racyConditions")
    RACY_CONDITIONS,
    @JsonProperty("ignoredConditions")
    IGNORED_CONDITIONS,
    /** An {@code If-Match} in quotes matches nothing. */
    @JsonProperty("bareEtags")
    BARE_ETAGS,
    @JsonProperty("ignoredChecksums")
    IGNORED_CHECKSUMS,
    /** A conditional PUT locks its key, against reads too, while its body arrives. */
    @JsonProperty("lockedKeys")
    LOCKED_KEYS,
    /** Reads give a version id, as in a bucket with versioning. */
    @JsonProperty("versions")
    VERSIONS
}
