package io.sluice.mapping.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Formats;
import io.sluice.error.SluiceException;
import java.util.function.Function;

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
    SINCE_0_6("0.6"),
    /**
     * Synonym rules in the settings are read as those of a set are: past a byte order mark, and with their compounds whole. A keyword
     * whose normalizer joins letters is also indexed with its {@link LettersApart}.
     */
    SINCE_0_7("0.7");

    public static final Edition NEWEST = SINCE_0_7;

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
        if (Formats.atLevel(Formats.LINEAGE_LEVEL)) return SINCE_0_7;
        return Formats.atLevel(3) ? SINCE_0_6 : SINCE_0_4;
    }

    /** It goes by the index and not by the cluster's level, which a node may not know yet when it compiles a stored definition. */
    public void requireLevel3(String type, Function<String, SluiceException> failure) {
        if (!includes(SINCE_0_6))
            throw failure.apply("[" + type + "] needs an index that was created at feature level 3."
                    + " Once every node is upgraded, raise the level, and create or rebuild the index");
    }

    public String stored() {
        return stored;
    }

    public boolean includes(Edition other) {
        return compareTo(other) >= 0;
    }
}
