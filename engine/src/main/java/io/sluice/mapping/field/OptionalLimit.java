package io.sluice.mapping.field;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;

/** An index setting that makes requests fail above a size. It has no default: unless an index sets it, only Sluice's own limits apply. */
public enum OptionalLimit {
    RESCORE_WINDOW("max_rescore_window", "the [window_size] of [rescore]"),
    DOC_VALUE_FIELDS("max_docvalue_fields_search", "the number of [docvalue_fields]"),
    SCRIPT_FIELDS("max_script_fields", "the number of [script_fields]"),
    REGEXP_LENGTH("max_regex_length", "the length of a regular expression"),
    NESTED_QUERY_DEPTH("query.max_nested_depth", "the depth of [nested] queries"),
    ANALYZED_TOKENS("analyze.max_token_count", "the number of tokens in [_analyze]"),
    HIGHLIGHTED_LENGTH("highlight.max_analyzed_offset", "the length of a highlighted field"),
    FIELD_NAME_LENGTH("mapping.field_name_length.limit", "the length of a field's name");

    private final String setting;
    private final String subject;

    OptionalLimit(String setting, String subject) {
        this.setting = setting;
        this.subject = subject;
    }

    /** Without the leading {@code index}. */
    public String setting() {
        return setting;
    }

    /** Its value in an index's tree of settings, or the largest there is. */
    public int in(JsonNode settings) {
        return settings.at("/" + setting.replace('.', '/')).asInt(Integer.MAX_VALUE);
    }

    /** Throws a 400 that names the setting if the size is above the limit. */
    public void require(long size, int limit) {
        if (size > limit)
            throw SluiceException.illegalArgument(subject + " must be at most [" + limit + "] but was [" + size
                    + "]. This limit can be set by changing the [index." + setting + "] index level setting.");
    }
}
