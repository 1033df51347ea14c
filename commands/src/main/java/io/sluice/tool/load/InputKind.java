package io.sluice.tool.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Stops a load whose input is JSON of another kind, parts of which would pass for documents. */
final class InputKind {
    private static final String WANTED = ", and this command wants one document a line. ";
    private static final Set<String> BULK_ACTIONS = Set.of("index", "create", "update", "delete");
    /** Besides those that start with an underscore. */
    private static final Set<String> ACTION_OPTIONS = Set.of(
            "routing",
            "version",
            "version_type",
            "if_seq_no",
            "if_primary_term",
            "if_untouched_since_term",
            "if_untouched_since_switch",
            "retry_on_conflict",
            "pipeline",
            "require_alias",
            "op_type",
            "dynamic_templates");
    /** What an API puts beside a page of its results. */
    private static final Set<String> PAGING = Set.of(
            "total",
            "count",
            "page",
            "pages",
            "limit",
            "offset",
            "skip",
            "next",
            "previous",
            "meta",
            "links",
            "status",
            "success");

    /** A file's only object is taken for a wrapper if it holds this many records, whatever stands beside them. */
    private static final int MANY_RECORDS = 10;

    private boolean sawDocument;
    private @Nullable String onlyLinesList;

    /** For a line that is not blank, and not a JSON object either. */
    void checkOther(long line, String text) throws IOException {
        if (sawDocument) return;
        if (text.matches("(?s)\\[\\s*+([{\\]].*+)?"))
            throw new IOException("the input is a JSON array" + WANTED + "Convert it with jq -c '.[]'");
        if (text.startsWith("{") && "{[,".indexOf(text.charAt(text.length() - 1)) >= 0 && !text.endsWith("},"))
            throw new IOException("line " + line + " starts JSON that goes on over several lines" + WANTED
                    + "Convert it with jq -c .");
    }

    /**
     * For what is about to be sent as a document. An exported hit's source is known to be one, and is not checked.
     *
     * @param hasId whether it has the field that the user has named for ids, which a wrapper would lack
     */
    void checkDocument(long line, JsonNode document, boolean hasId) throws IOException {
        if (isBulkAction(document))
            throw new IOException("line " + line + " is a bulk action" + WANTED + "Send that file to /_bulk");
        if (holdsHits(document.at("/hits/hits")) || holdsHits(document.path("docs")))
            throw new IOException("line " + line + " is a whole answer with its hits" + WANTED
                    + "Convert it with jq -c '(.hits.hits // .docs)[]'");
        onlyLinesList = sawDocument || hasId ? null : wrapped(document);
        sawDocument = true;
    }

    /** For a line that an option or an export vouches for. */
    void onKnownDocument() {
        onlyLinesList = null;
        sawDocument = true;
    }

    void checkEnd() throws IOException {
        if (onlyLinesList != null)
            throw new IOException("the input is one object around "
                    + (onlyLinesList.isEmpty() ? "its records" : "the list [" + onlyLinesList + "]") + WANTED
                    + "Convert it, as with jq -c '.NAME[]', or PUT it to /INDEX/_doc/ID if it is one document");
    }

    private static boolean isBulkAction(JsonNode document) {
        if (document.size() != 1 || !BULK_ACTIONS.contains(document.fieldNames().next())) return false;
        JsonNode options = document.elements().next();
        return options.isObject()
                && (options.isEmpty()
                        || options.propertyStream()
                                .map(Map.Entry::getKey)
                                .anyMatch(name -> name.startsWith("_") || ACTION_OPTIONS.contains(name)));
    }

    private static boolean holdsHits(JsonNode list) {
        return list.isArray() && (list.path(0).has("_source") || list.path(0).has("_index"));
    }

    private static @Nullable String wrapped(JsonNode document) {
        String page = wrappedList(document);
        return page != null ? page : pathOfManyRecords(document);
    }

    /** They may be in a list, under their ids, or a column under its rows' numbers, as pandas writes one. */
    private static @Nullable String pathOfManyRecords(JsonNode node) {
        if (node.size() >= MANY_RECORDS
                && (node.valueStream().allMatch(JsonNode::isContainerNode) || (node.has("0") && node.has("1"))))
            return "";
        for (Map.Entry<String, JsonNode> member : node.properties()) {
            String rest = pathOfManyRecords(member.getValue());
            if (rest != null) return rest.isEmpty() ? member.getKey() : member.getKey() + "." + rest;
        }
        return null;
    }

    /** The name of a list of objects that has nothing but paging beside it. */
    private static @Nullable String wrappedList(JsonNode document) {
        if (isOrder(document)) return null;
        var members = document.propertyStream()
                .filter(member -> !PAGING.contains(member.getKey()))
                .toList();
        if (members.size() != 1) return null;
        JsonNode value = members.getFirst().getValue();
        String inner = value.isObject() ? wrappedList(value) : null;
        if (inner != null) return members.getFirst().getKey() + "." + inner;
        return value.size() > 1 && value.path(0).isObject() ? members.getFirst().getKey() : null;
    }

    /** A page's total is a count, and its status says that the call succeeded. An order's are a price and a word such as "paid". */
    private static boolean isOrder(JsonNode document) {
        JsonNode total = document.path("total");
        JsonNode status = document.path("status");
        return total.asText().contains(".")
                || (total.isValueNode()
                        && status.isTextual()
                        && !status.asText().matches("(?i)ok|succe.*|true|\\d+"));
    }
}
