package io.sluice.mapping.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Formats;

/**
 * How an index reads its definition. It keeps the reading of the release that created it, by which its documents were
 * indexed, or searches would stop finding them.
 */
public enum Edition {
    BEFORE_0_3(""),
    /** Corrects date patterns, {@code \G}, and the reading of synonym rules through earlier steps. */
    SINCE_0_3("true"),
    /** A lenient list of synonyms leaves out an entry that an earlier list gives several forms, as in OpenSearch. */
    SINCE_0_4("0.4"),
    /** Every document lists the fields whose values made no Lucene field, so {@code exists} need not read its source. */
    SINCE_0_6("0.6");

    public static final Edition NEWEST = SINCE_0_6;

    /** An index gets this setting when it is created, and users neither see nor set it. */
    public static final String SETTING = "corrected";

    private final String stored;

    Edition(String stored) {
        this.stored = stored;
    }

    public static Edition of(JsonNode settings) {
        String stored = settings.path(SETTING).asText();
        for (Edition edition : values()) if (edition.stored.equals(stored)) return edition;
        throw new IllegalStateException("an index has the unknown edition [" + stored + "]");
    }

    /** For an empty index that must analyze texts as this edition does. Below feature level 3, an older node may index its documents. */
    public Edition forNewIndex() {
        if (!includes(SINCE_0_4)) return this;
        return Formats.atLevel(3) ? SINCE_0_6 : SINCE_0_4;
    }

    public String stored() {
        return stored;
    }

    public boolean includes(Edition other) {
        return compareTo(other) >= 0;
    }
}
