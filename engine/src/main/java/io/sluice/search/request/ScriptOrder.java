package io.sluice.search.request;

import io.sluice.json.JsonOptions;
import io.sluice.script.Script;
import io.sluice.search.syntax.Options;

/** What a sort by {@code _script} runs, and whether that gives strings or numbers. */
public record ScriptOrder(Script script, boolean isText) {
    static ScriptOrder parse(JsonOptions options) {
        options.require("type");
        boolean isText = "string".equals(Options.choice(options, "type", "number", "string"));
        return new ScriptOrder(Script.parse(options.require("script")), isText);
    }
}
