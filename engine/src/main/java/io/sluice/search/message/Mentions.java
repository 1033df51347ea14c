package io.sluice.search.message;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.query.IndexFieldTexts;
import io.sluice.query.ltr.RankerParser;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** What a search body names anywhere in it. One walk finds that, and spares most bodies the closer ones. */
final class Mentions {
    final Set<String> fields = new LinkedHashSet<>();

    /** False if it has no {@link TermsLookup}, {@link StoredScriptUses} or {@link RankerUses}. */
    boolean mayReferElsewhere;

    boolean namesIndexField;

    boolean namesComposite;

    /** Whether it may add inner hits or the names of queries to its hits. */
    boolean mayShowInHits;

    Mentions(JsonNode body) {
        visit(body);
    }

    private void visit(JsonNode node) {
        if (node instanceof ArrayNode list) {
            for (int i = 0; i < list.size(); i++) visit(list.get(i));
        } else if (node instanceof ObjectNode object) {
            for (Map.Entry<String, JsonNode> member : object.properties()) {
                switch (member.getKey()) {
                    case "field" -> fields.add(member.getValue().asText());
                    case "script", StoredScriptUses.OF_TERMS_SET, "more_like_this", RankerParser.TYPE ->
                        mayReferElsewhere = true;
                    // Whatever is nested has a path too, but no index.
                    case "path" -> mayReferElsewhere |= object.has("index");
                    case "inner_hits", "_name" -> mayShowInHits = true;
                    case "wrapper" -> {
                        mayReferElsewhere = true;
                        mayShowInHits = true;
                    }
                    case "_index" -> namesIndexField = true;
                    case "composite" -> namesComposite = true;
                    default -> {}
                }
                namesIndexField |= IndexFieldTexts.areIn(member.getKey(), member.getValue());
                visit(member.getValue());
            }
        }
    }
}
