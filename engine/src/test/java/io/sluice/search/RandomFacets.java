package io.sluice.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Random items for {@link SearchRig#MAPPINGS}, and queries and aggregations over them, in single-quoted JSON. */
record RandomFacets(Random random) {
    private static final List<String> NUMBERS = List.of("price", "weight", "sizes", "cost");
    private static final List<String> LABELS = List.of("", "a/", "furniture/", "furnitur\u00e9", "\u00e9");

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private int skewed(int limit) {
        return (int) Math.pow(limit, random.nextDouble());
    }

    private String word() {
        return "word" + skewed(40);
    }

    private static String some(int count, Supplier<String> each, String between) {
        return Stream.generate(each).limit(count).collect(Collectors.joining(between));
    }

    String item() {
        ObjectNode item = Json.object().put("title", some(1 + random.nextInt(6), this::word, " "));
        item.put("sold", random.nextBoolean()).put("cost", number());
        item.put("listed", Duration.ofHours(random.nextInt(24 * 30)).toMillis());
        if (random.nextInt(8) > 0) item.put("brand", "brand" + skewed(3_000));
        if (random.nextInt(8) > 0) item.put("price", number());
        if (random.nextInt(8) > 0) item.put("weight", number());
        // A few have more than a row has slots for, or could have.
        for (int left = random.nextInt(random.nextInt(40) == 0 ? 40 : 4); left > 0; left--)
            item.withArray("tags").add("tag" + skewed(30));
        // Enough bits for a second row, in terms that only their ends tell apart.
        for (int left = random.nextInt(7); left > 0; left--)
            item.withArray("labels").add(pick(LABELS) + random.nextInt(700));
        // Only some segments have an item with several.
        for (int left = random.nextInt(1_000) == 0 ? 2 : random.nextInt(2); left > 0; left--)
            item.withArray("sizes").add(5 * random.nextInt(-3, 20));
        return item.toString();
    }

    private double number() {
        return random.nextInt(-500, 10_000) / 100.0;
    }

    /** Now and then with a value that is a new extreme, or that no code in memory stands for. */
    String change() {
        ObjectNode change = Json.object();
        return (switch (random.nextInt(40)) {
                    case 0 -> change.put("price", random.nextInt(4) == 0 ? random.nextGaussian() * 1e3 : 100.5);
                    case 1, 2 -> change.put("weight", number());
                    case 3, 4, 5, 6 -> change.put("sold", random.nextBoolean());
                    case 7, 8, 9 -> change.put("cost", number());
                    default -> change.put("price", number());
                })
                .toString();
    }

    String query(int depth) {
        int from = random.nextInt(-10, 90);
        return switch (random.nextInt(depth == 0 ? 14 : 28)) {
            case 0 -> "{'match_all':{}}";
            case 1 -> "{'match':{'title':'%s'}}".formatted(some(3, this::word, " "));
            case 2 -> "{'match':{'title':{'query':'%s %s','operator':'and'}}}".formatted(word(), word());
            case 3 -> "{'match_phrase':{'title':'%s %s'}}".formatted(word(), word());
            case 4 -> "{'term':{'sold':%s}}".formatted(random.nextBoolean());
            case 5 -> "{'terms':{'tags':['tag%d','tag%d']}}".formatted(skewed(30), skewed(30));
            case 6 -> pick(List.of("{'prefix':{'brand':'brand1'}}", "{'exists':{'field':'price'}}"));
            case 7 -> "{'fuzzy':{'brand':{'value':'brand%d','max_expansions':8}}}".formatted(skewed(3_000));
            case 8 -> "{'range':{'cost':{'gte':%d}}}".formatted(pick(List.of(-5, -1_000, 0)));
            case 9, 10, 11 -> "{'range':{'%s':{'gte':%d,'lt':%d}}}".formatted(pick(NUMBERS), from, from + skewed(200));
            case 12, 13 ->
                "{'range':{'listed':{'%s':'%s'}}}"
                        .formatted(pick(List.of("gt", "lte")), pick(List.of("now", "now+7d/d")));
            case 14, 15 -> "{'dis_max':{'queries':[%s]}}".formatted(some(2, () -> query(depth - 1), ","));
            case 16, 17, 18 ->
                "{'function_score':{'query':%s,'min_score':0.5,'boost':%s}}".formatted(query(0), boost());
            default ->
                "{'bool':{'filter':[%s],'must':[%s],'should':[%s],'must_not':[%s],'boost':%s%s}}"
                        .formatted(
                                some(random.nextInt(3), () -> query(depth - 1), ","),
                                some(random.nextInt(2), () -> query(depth - 1), ","),
                                some(3 * random.nextInt(2), () -> query(depth - 1), ","),
                                some(random.nextInt(3) / 2, () -> query(depth - 1), ","),
                                boost(),
                                pick(List.of("", "", ",'minimum_should_match':1", ",'minimum_should_match':2")));
        };
    }

    private double boost() {
        return pick(List.of(1.0, 1.0, 0.3, 4.0));
    }

    String aggregations(int count, int depth, boolean top) {
        // As a shop does it, with one choice around several facets.
        String choice = depth > 0 && random.nextInt(4) == 0 ? query(0) : null;
        return IntStream.range(0, choice == null ? count : count + 2)
                .mapToObj(i -> choice == null || random.nextInt(4) == 0
                        ? "'a%d':{%s}".formatted(i, aggregation(depth, top))
                        : "'a%d':{'filter':%s,'aggs':%s}".formatted(i, choice, aggregations(1, depth - 1, false)))
                .collect(Collectors.joining(",", "{", "}"));
    }

    private String aggregation(int depth, boolean top) {
        String children = depth == 0 || random.nextBoolean() ? "" : ",'aggs':" + aggregations(2, depth - 1, false);
        String number = "'field':'%s'%s".formatted(pick(NUMBERS), pick(List.of("", "", ",'missing':7")));
        return switch (random.nextInt(top ? 12 : 11)) {
            case 0, 1, 2, 3 ->
                "'terms':{'field':'%s','size':%d%s}%s"
                        .formatted(
                                pick(List.of("brand", "tags", "labels")),
                                skewed(40),
                                pick(List.of(
                                        "",
                                        "",
                                        ",'missing':'tag2'",
                                        ",'min_doc_count':3",
                                        ",'include':'.*2'",
                                        ",'order':[{'_count':'desc'},{'_key':'desc'}]",
                                        ",'order':{'_key':'asc'}")),
                                random.nextInt(3) == 0 ? children : "");
            case 4, 5 -> "'stats':{%s}".formatted(number);
            case 6 ->
                "'range':{%s,'ranges':[{'to':7},{'from':7,'to':25},{'from':20,'to':60},{'from':75}]}%s"
                        .formatted(number, children);
            case 7 ->
                "'histogram':{%s,'interval':%d,'min_doc_count':1}%s"
                        .formatted(number, 1 << random.nextInt(6), children);
            case 8 -> "'filter':%s%s".formatted(query(1), children);
            case 9 -> "'filters':{'filters':[%s,%s]}%s".formatted(query(1), query(0), children);
            case 10 -> "'missing':{'field':'%s'}%s".formatted(pick(List.of("brand", "price")), children);
            default -> "'global':{}" + children;
        };
    }
}
