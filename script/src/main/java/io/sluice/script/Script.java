package io.sluice.script;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.error.SluiceException;
import io.sluice.json.JsonOptions;
import java.nio.charset.StandardCharsets;
import java.util.function.UnaryOperator;

/**
 * A script as a request gives it.
 *
 * @param params a JSON object
 */
public record Script(String source, String params) {
    public static final int MAX_SOURCE_BYTES = 65_535;
    public static final String LANGUAGE = "painless";

    public Script {
        if (source.length() > MAX_SOURCE_BYTES / 3 && source.getBytes(StandardCharsets.UTF_8).length > MAX_SOURCE_BYTES)
            throw SluiceException.illegalArgument(
                    "a script may have at most " + MAX_SOURCE_BYTES + " bytes. Move its data to [params]");
    }

    /** For a place where a stored script's source has been filled in already, if it may be used at all. */
    public static Script parse(JsonNode json) {
        return parse(json, Script::refuseStored);
    }

    /** The same for a filter, which an {@code expression} passes with any number but 0. */
    public static Script parseFilter(JsonNode json) {
        return parse(json, Script::refuseStored, true);
    }

    private static String refuseStored(String id) {
        throw SluiceException.illegalArgument("the stored script [" + id + "] cannot be used here; give its [source]");
    }

    /** {@code stored} gives the source of the stored script with an id, or throws. */
    public static Script parse(JsonNode json, UnaryOperator<String> stored) {
        return parse(json, stored, false);
    }

    private static Script parse(JsonNode json, UnaryOperator<String> stored, boolean isFilter) {
        if (json.isTextual()) return new Script(json.asText(), "{}");
        JsonOptions options = new JsonOptions(
                json, "[script]", reason -> new SluiceException(400, "x_content_parse_exception", reason));
        String inline = options.text("inline");
        String source = inline != null ? inline : options.text("source");
        String id = options.text("id");
        String language = options.text("lang", LANGUAGE);
        JsonNode params = options.get("params");
        JsonNode compilerOptions = options.get("options");
        if (compilerOptions != null && !compilerOptions.isEmpty()) throw options.error("does not support [options]");
        options.finish();
        if (params != null && !params.isObject()) throw options.invalid("params", "must be an object");
        boolean isExpression = language.equals(ExpressionTranslator.LANGUAGE) && source != null;
        if (!language.equals(LANGUAGE) && !isExpression)
            throw SluiceException.illegalArgument("script_lang not supported [" + language + "]");
        if (source != null && id != null) throw options.error("may have [source] or [id], not both");
        if (source == null && id == null)
            throw SluiceException.illegalArgument(
                    "must specify either [source] for an inline script or [id] for a stored script");
        var script = new Script(source != null ? source : stored.apply(id), params == null ? "{}" : params.toString());
        return isExpression
                ? new Script(ExpressionTranslator.translate(script.source, isFilter), script.params)
                : script;
    }

    public static Script readFrom(Decoder in) {
        return new Script(in.string(), in.string());
    }

    public void writeTo(Encoder out) {
        out.string(source).string(params);
    }

    public int length() {
        return source.length() + params.length();
    }

    /** A mistake in it is a 400. The same source is compiled once, whatever its parameters. */
    public Compiled compile(Purpose purpose) {
        return Compiled.of(source, purpose);
    }
}
