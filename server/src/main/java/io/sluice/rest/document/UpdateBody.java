package io.sluice.rest.document;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.error.SluiceException;
import io.sluice.indices.metadata.Bodies;
import io.sluice.json.RawJson;
import io.sluice.script.Script;
import io.sluice.source.SourceFilter;
import io.sluice.write.Operation;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.apache.lucene.util.automaton.Operations;

/** Reads the body of an update. */
final class UpdateBody {
    private static final List<String> KEYS = List.of(
            "doc",
            "script",
            "scripted_upsert",
            "upsert",
            "doc_as_upsert",
            "detect_noop",
            "_source",
            "if_seq_no",
            "if_primary_term");

    private UpdateBody() {}

    /** Options that the URL or the action line could have given too are set on {@code request}. */
    static Operation.Change parse(RawJson body, WriteRequest request) {
        if (body.length() == 0) throw SluiceException.invalid("script or doc is missing");
        byte[] changes = null;
        byte[] upsert = null;
        JsonNode script = null;
        boolean scriptedUpsert = false;
        boolean docAsUpsert = request.docAsUpsert;
        boolean detectNoop = request.detectNoop;
        for (Map.Entry<String, RawJson> member : body.members().entrySet()) {
            String key = member.getKey();
            RawJson value = member.getValue();
            switch (key) {
                case "doc" -> changes = object(key, value);
                case "upsert" -> upsert = object(key, value);
                case "doc_as_upsert" -> docAsUpsert = flag(key, value);
                case "detect_noop" -> detectNoop = flag(key, value);
                case "_source" -> request.sourceFilter = SourceFilter.fromJson(value.tree());
                case "if_seq_no", "if_primary_term" ->
                    request.set(key, value.tree().asText());
                case "script" -> script = request.tree(value);
                case "scripted_upsert" -> scriptedUpsert = flag(key, value);
                default -> throw malformed("unknown field [" + key + "]" + suggestion(key));
            }
        }
        boolean returnSource = request.sourceFilter != null && request.sourceFilter.enabled();
        if (script != null) {
            if (changes != null) throw SluiceException.invalid("can't provide both script and doc");
            if (docAsUpsert) throw SluiceException.invalid("doc must be specified if doc_as_upsert is enabled");
            // The index, and a stored script's source, are filled in once the catalog is known to be fresh.
            Script parsed = Script.parse(script, id -> {
                request.storedScript = id;
                return "";
            });
            return new Operation.Scripted(
                    parsed,
                    upsert,
                    scriptedUpsert,
                    returnSource,
                    "",
                    System.currentTimeMillis(),
                    ThreadLocalRandom.current().nextLong(),
                    false);
        }
        if (changes == null) throw SluiceException.invalid("script or doc is missing");
        return new Operation.Update(changes, docAsUpsert ? changes : upsert, detectNoop, returnSource);
    }

    private static byte[] object(String key, RawJson value) {
        if (!value.isObject()) throw malformed("[" + key + "] must be an object");
        return value.toBytes();
    }

    private static boolean flag(String key, RawJson value) {
        String text = value.tree().asText();
        if (text.isEmpty()) throw malformed("[" + key + "] must be true or false");
        return Bodies.parseFlag(key, text);
    }

    private static String suggestion(String key) {
        return KEYS.stream()
                .filter(known -> Operations.run(new LevenshteinAutomata(known, true).toAutomaton(1), key))
                .findFirst()
                .map(known -> " did you mean [" + known + "]?")
                .orElse("");
    }

    private static SluiceException malformed(String problem) {
        return new SluiceException(400, "x_content_parse_exception", "[UpdateRequest] " + problem);
    }
}
