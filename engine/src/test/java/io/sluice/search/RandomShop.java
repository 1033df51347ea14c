package io.sluice.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws items and queries for the mapping of a {@link SearchRig}. */
final class RandomShop {
    private static final List<String> BRANDS =
            List.of("acme", "bolt", "crown", "dune", "\uFB01ne", "\uD83D\uDE00", "zed");

    private final Random random;
    private final int items;

    RandomShop(Random random, int items) {
        this.random = random;
        this.items = items;
    }

    String item() {
        ObjectNode item =
                Json.object().put("title", words(1 + random.nextInt(8))).put("sold", random.nextBoolean());
        if (random.nextInt(10) > 0) item.put("brand", pick(BRANDS));
        if (random.nextInt(10) > 0) item.put("price", random.nextInt(400) / 4.0);
        if (random.nextInt(10) > 0) item.put("weight", random.nextInt(10) / 10.0);
        random.ints(random.nextInt(4), 0, 30)
                .forEach(tag -> item.withArray("tags").add("t" + tag));
        random.ints(random.nextInt(4), -4, 20)
                .forEach(size -> item.withArray("sizes").add(size));
        return item.toString();
    }

    String words(int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> "w" + random.nextInt(1 + random.nextInt(60)))
                .collect(Collectors.joining(" "));
    }

    String query(int depth) {
        return switch (random.nextInt(depth == 0 ? 4 : 9)) {
            case 0, 1 -> "{'match':{'title':'" + words(1 + random.nextInt(3)) + "'}}";
            case 2 -> "{'range':{'price':{'gte':%d,'lt':%d}}}".formatted(random.nextInt(40), 40 + random.nextInt(60));
            case 3 -> "{'terms':{'tags':['t%d','t%d','t3']}}".formatted(random.nextInt(30), random.nextInt(30));
            case 4 -> "{'match_all':{}}";
            case 5 -> "{'bool':{'should':[%s,%s]}}".formatted(query(depth - 1), query(depth - 1));
            case 6 -> "{'bool':{'must':%s,'must_not':%s}}".formatted(query(depth - 1), query(0));
            default -> "{'bool':{'must':%s,'filter':%s}}".formatted(query(depth - 1), query(depth - 1));
        };
    }

    /** One that requires a term, in any of the places where it can, and so is answered from a shortlist. */
    String narrowQuery() {
        String term = pick(List.of(
                "{'term':{'tags':'t%d'}}".formatted(random.nextInt(31)),
                "{'term':{'brand':'%s'}}".formatted(pick(BRANDS)),
                "{'terms':{'tags':['t%d','t1','t2']}}".formatted(random.nextInt(30)),
                "{'ids':{'values':['%d','%d','7']}}".formatted(random.nextInt(items), random.nextInt(items))));
        String text = pick(List.of(
                query(1),
                "{'match':{'title':{'query':'%s','operator':'and'}}}".formatted(words(2)),
                "{'match_phrase':{'title':'%s'}}".formatted(words(2)),
                "{'multi_match':{'query':'%s','fields':['title^3','tags']}}".formatted(words(3))));
        return switch (random.nextInt(8)) {
            case 0 -> term;
            case 1 -> "{'bool':{'filter':[%s,%s],'must_not':%s}}".formatted(query(1), term, query(0));
            case 2 -> "{'bool':{'must':[%s,%s],'should':%s}}".formatted(term, text, query(0));
            case 3 -> "{'bool':{'should':%s,'filter':%s}}".formatted(text, term);
            case 4 -> "{'bool':{'must':{'bool':{'must':%s,'filter':%s}},'filter':%s}}".formatted(text, term, query(0));
            case 5 -> "{'bool':{'must':{'bool':{'must_not':%s}},'filter':{'bool':{'must':%s}}}}".formatted(text, term);
            default -> "{'bool':{'must':%s,'filter':[{'term':{'sold':true}},%s,%s]}}".formatted(text, term, query(0));
        };
    }

    /** Words as a storefront ranks them: with optional boosts, filters and functions around them. */
    String rankedQuery() {
        String text = pick(List.of(text(), text(), boosted()));
        return switch (random.nextInt(5)) {
            case 0 -> rescored(text);
            case 1 -> "{'bool':{'must':%s,'filter':%s}}".formatted(rescored(text), broadFilter());
            case 2 -> rescored("{'bool':{'must':%s,'filter':%s}}".formatted(text, broadFilter()));
            default -> text;
        };
    }

    /** What a search box sends: words that are all required, or none, among filters and exclusions that are rare or broad. */
    String searchBoxQuery() {
        String words = words(1 + random.nextInt(3));
        String text = pick(List.of(
                "{'match':{'title':{'query':'%s','operator':'and'}}}",
                "{'multi_match':{'query':'%s','fields':['title^3','tags'],'operator':'and'}}",
                "{'multi_match':{'query':'%s','fields':['title^3','tags'],'operator':'and','type':'cross_fields'}}",
                "{'match_phrase':{'title':'%s'}}",
                "{'match':{'title':{'query':'%s','operator':'and','fuzziness':1,'prefix_length':2}}}",
                "{'bool':{'should':[{'match_phrase':{'title':'%s'}},{'term':{'title':'w50'}}]}}",
                "{'match':{'title':'w40 w45 w55'}}",
                "{'match_all':{}}"));
        String query = "{'bool':{'must':%s,'filter':[%s],'must_not':[%s]}}"
                .formatted(text.formatted(words), shopFilters(random.nextInt(4)), shopFilters(random.nextInt(2)));
        return random.nextInt(5) == 0 ? rescored(query) : query;
    }

    private String shopFilters(int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> pick(List.of(
                        flag(),
                        broadFilter(),
                        "{'range':{'price':{'gte':%d,'lte':%<d}}}".formatted(random.nextInt(110)),
                        "{'term':{'brand':'%s'}}".formatted(pick(BRANDS)),
                        "{'terms':{'tags':['t%d','t%d','none']}}".formatted(random.nextInt(30), random.nextInt(30)),
                        "{'match_phrase':{'title':'w0 w1'}}",
                        "{'match':{'title':{'query':'w0 w2','operator':'and'}}}")))
                .collect(Collectors.joining(","));
    }

    /** Some of the words that it scores are also its filter, in any of the places where Lucene could bring the two together. */
    String recurringQuery() {
        String word = "w" + random.nextInt(3);
        String text = "{'match':{'title':'%s w%d %s'}}".formatted(word, 3 + random.nextInt(3), words(3));
        String filter = pick(List.of(
                        "{'match':{'title':'%s'}}",
                        "{'bool':{'must':{'term':{'title':'%s'}},'must_not':{'term':{'brand':'zed'}}}}",
                        "{'bool':{'should':[{'term':{'title':'%s'}},{'match_none':{}}]}}"))
                .formatted(word);
        String query = pick(List.of(
                        "{'bool':{'must':%s,'filter':%s}}",
                        "{'bool':{'should':[%s,{'term':{'sold':false}}],'filter':%s,'minimum_should_match':1}}",
                        "{'bool':{'must':{'term':{'sold':true}},'should':%s,'filter':%s}}",
                        "{'bool':{'must':{'bool':{'must':%s,'filter':{'exists':{'field':'price'}}}},'filter':%s}}"))
                .formatted(text, filter);
        return random.nextInt(4) == 0 ? rescored(query) : query;
    }

    /** Boosts decide what it matches, from inside or outside a {@code min_score}. */
    String queryWithMinimum() {
        String least = "{'function_score':{'query':%s,'min_score':%s,'boost':%s}}"
                .formatted(query(0), pick(List.of(0.6, 1.5)), pick(List.of(1, 0.5, 3)));
        return pick(List.of(
                        "%s",
                        "{'bool':{'must':%s,'filter':%s}}",
                        "{'bool':{'must':%s,'filter':%s,'boost':2}}",
                        "{'bool':{'filter':%s,'must':%s}}",
                        "{'bool':{'must_not':%s,'must':%s}}",
                        "{'bool':{'should':[%1$s,%1$s]}}",
                        "{'function_score':{'query':%s,'weight':2,'boost':2}}"))
                .formatted(least, pick(List.of(broadFilter(), "{'term':{'tags':'t3'}}")));
    }

    private String text() {
        String words = words(1 + random.nextInt(4));
        String options = pick(List.of(
                "'operator':'or'",
                "'operator':'and'",
                "'tie_breaker':0.3",
                "'type':'most_fields'",
                "'type':'cross_fields'",
                "'type':'phrase'",
                "'type':'bool_prefix'",
                "'minimum_should_match':'2<75%'",
                "'fuzziness':1,'max_expansions':3"));
        return "{'multi_match':{'query':'%s','fields':['title^3','tags'],%s}}".formatted(words, options);
    }

    /** Plain terms alone, of which one can be amended. */
    String flaggedQuery() {
        String text = "{'match':{'title':'%s'}}".formatted(words(1 + random.nextInt(2)));
        return pick(List.of(
                        "{'bool':{'must':%s,'should':%s}}", "{'bool':{'must':[%s,%s]}}", "{'bool':{'should':[%s,%s]}}"))
                .formatted(text, flag());
    }

    private String flag() {
        return "{'term':{'sold':%s}}".formatted(random.nextBoolean());
    }

    private String boosted() {
        String boosts = IntStream.range(0, 1 + random.nextInt(2))
                .mapToObj(_ -> pick(List.of(
                        broadFilter(),
                        "{'term':{'brand':{'value':'%s','boost':0.3}}}".formatted(pick(BRANDS)),
                        "{'match_phrase':{'title':'%s'}}".formatted(words(2)),
                        flag(),
                        text())))
                .collect(Collectors.joining(","));
        String rest = pick(List.of(
                "'must':" + text(),
                "'must':%s,'filter':%s".formatted(text(), broadFilter()),
                "'must':[%s,%s],'must_not':%s".formatted(text(), text(), query(0)),
                "'must':%s,'minimum_should_match':1".formatted(text()),
                "'filter':%s,'minimum_should_match':1".formatted(broadFilter()),
                "'filter':" + broadFilter(),
                "'must_not':" + query(0)));
        return "{'bool':{'should':[%s],%s}}".formatted(boosts, rest);
    }

    /** None of them leads a shortlist. */
    private String broadFilter() {
        return pick(List.of(
                "{'range':{'price':{'gte':%d}}}".formatted(random.nextInt(100)),
                "{'bool':{'must_not':{'term':{'sold':true}}}}",
                "{'range':{'sizes':{'lt':9}}}"));
    }

    private String rescored(String query) {
        String functions = IntStream.range(0, 1 + random.nextInt(3))
                .mapToObj(_ -> "{%s,'weight':%s%s}"
                        .formatted(
                                function(),
                                pick(List.of(1, 1, 0.2, 3, 0)),
                                random.nextInt(3) == 0 ? ",'filter':" + query(0) : ""))
                .collect(Collectors.joining(","));
        return "{'function_score':{'query':%s,'functions':[%s],'score_mode':'%s','boost_mode':'%s'%s}}"
                .formatted(
                        query,
                        functions,
                        pick(List.of("multiply", "sum", "avg", "first", "max", "min")),
                        pick(List.of("multiply", "multiply", "sum", "avg", "replace")),
                        pick(List.of("", "", ",'max_boost':1.5")));
    }

    private String function() {
        return pick(List.of(
                "'field_value_factor':{'field':'price','missing':%d,'modifier':'%s'}"
                        .formatted(random.nextInt(300), pick(List.of("none", "log1p", "sqrt", "square"))),
                "'field_value_factor':{'field':'weight','missing':0.1,'factor':2}",
                "'gauss':{'price':{'origin':30,'scale':40}}",
                "'linear':{'sizes':{'origin':5,'scale':9}}"));
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
