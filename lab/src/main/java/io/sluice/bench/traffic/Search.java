package io.sluice.bench.traffic;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * One search: the request to send, and the same conditions as code for checking its answer.
 *
 * @param sellers both the routing keys and a filter, since a shard holds other sellers too; empty for the whole catalog
 * @param tagged whether its facets include the tags
 * @param words any of which (or all, in one field) must be in the title or the description
 */
public record Search(
        Kind kind,
        List<Integer> sellers,
        List<Integer> words,
        boolean allWords,
        List<Filter> filters,
        Order order,
        boolean tagged) {
    public Search(
            Kind kind,
            List<Integer> sellers,
            List<Integer> words,
            boolean allWords,
            List<Filter> filters,
            Order order) {
        this(kind, sellers, words, allWords, filters, order, false);
    }

    public static final int PAGE_SIZE = 10;
    public static final int FACET_SIZE = 10;
    /** Where each range of the price facet ends and the next begins. */
    public static final List<Integer> PRICE_STEPS = List.of(10, 25, 50, 100);

    /** What a page of results shows, and the revisions. */
    private static final String FIELDS =
            ",\"_source\":[\"seller\",\"title\",\"brand\",\"category\",\"price\",\"stock\","
                    + "\"edition\",\"price_rev\",\"stock_rev\"]";

    private static final String FACETS = ",\"aggs\":{\"brands\":{\"terms\":{\"field\":\"brand\"}},"
            + "\"categories\":{\"terms\":{\"field\":\"category\"}},\"price_stats\":{\"stats\":{\"field\":\"price\"}},"
            + "\"prices\":{\"range\":{\"field\":\"price\",\"ranges\":[{"
            + PRICE_STEPS.stream()
                    .map(step -> "\"to\":" + step + "},{\"from\":" + step)
                    .collect(Collectors.joining(","))
            + "}]}}";

    private static final String TAGS_FACET = ",\"tags\":{\"terms\":{\"field\":\"tags\"}}";

    public enum Kind {
        TEXT,
        FILTER_SORT,
        FACET,
        LOOKUP
    }

    public enum Scope {
        ROUTED,
        FEW,
        CATALOG
    }

    public enum Order {
        RELEVANCE,
        CHEAPEST_FIRST,
        DEAREST_FIRST
    }

    public Scope scope() {
        if (sellers.isEmpty()) return Scope.CATALOG;
        return sellers.size() == 1 ? Scope.ROUTED : Scope.FEW;
    }

    public String routing() {
        return sellers.stream().map(Marketplace::sellerKey).collect(Collectors.joining(","));
    }

    public boolean matches(Listing listing) {
        if (!sellers.isEmpty() && !sellers.contains(listing.seller())) return false;
        for (Filter filter : filters) {
            if (!filter.accepts(listing)) return false;
        }
        return words.isEmpty() || foundIn(listing.title()) || foundIn(listing.description());
    }

    private boolean foundIn(Words.Text text) {
        for (int word : words) {
            if (text.contains(word) != allWords) return !allWords;
        }
        return allWords;
    }

    public String body() {
        StringBuilder out = new StringBuilder(768).append("{\"query\":{\"bool\":{");
        if (!words.isEmpty()) {
            out.append("\"must\":{\"multi_match\":{\"query\":\"");
            out.append(words.stream().map(Words::text).collect(Collectors.joining(" ")));
            out.append("\",\"fields\":[\"title^3\",\"description\"]")
                    .append(allWords ? ",\"operator\":\"and\"}}," : "}},");
        }
        List<String> clauses = new ArrayList<>();
        if (scope() == Scope.ROUTED) clauses.add("{\"term\":{\"seller\":\"" + routing() + "\"}}");
        if (scope() == Scope.FEW)
            clauses.add("{\"terms\":{\"seller\":[\"" + routing().replace(",", "\",\"") + "\"]}}");
        for (Filter filter : filters) clauses.add(filter.json());
        out.append("\"filter\":[")
                .append(String.join(",", clauses))
                .append("]}}")
                .append(FIELDS);
        if (order != Order.RELEVANCE) {
            out.append(",\"sort\":[{\"price\":\"")
                    .append(order == Order.CHEAPEST_FIRST ? "asc" : "desc")
                    .append("\"}]");
        }
        if (kind == Kind.FACET)
            out.append(FACETS).append(tagged ? TAGS_FACET : "").append('}');
        return out.append('}').toString();
    }
}
