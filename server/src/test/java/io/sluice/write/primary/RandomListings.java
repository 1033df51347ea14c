package io.sluice.write.primary;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Sources, changes and queries that sit on both sides of every rule for amending. Single quotes stand for double. */
record RandomListings(Random random) {
    /** Each can follow the one before. They map ignored values, add a multi-field and redirect a copy. */
    static final List<String> MAPPINGS = List.of(
            mapping("total", "", ""),
            mapping("total", "", ",'unused':{'type':'long'}"),
            mapping("total", "", ",'unused':{'type':'long'},'late':{'type':'long'}"),
            mapping(
                    "total",
                    ",'fields':{'raw':{'type':'keyword'}}",
                    ",'unused':{'type':'long'},'late':{'type':'long'}"),
            mapping(
                    "unused",
                    ",'fields':{'raw':{'type':'keyword'}}",
                    ",'unused':{'type':'long'},'late':{'type':'long'}"));

    static final List<String> NUMBERS = List.of(
            "price",
            "stock",
            "cost",
            "views",
            "odd",
            "fallback",
            "fee",
            "total",
            "hidden",
            "late",
            "unused",
            "ship.days",
            "ship.to.zone",
            "rank");

    private static final Pattern NUMBER = Pattern.compile("(?<=': ?)-?[0-9.]+");

    private static String mapping(String feeTarget, String moreOnRank, String moreFields) {
        return """
                {'dynamic':false,'properties':{'price':{'type':'double'},'stock':{'type':'integer'},
                 'cost':{'type':'scaled_float','scaling_factor':100},'views':{'type':'long','index':false},
                 'odd':{'type':'long','ignore_malformed':true},'fallback':{'type':'long','null_value':7},
                 'fee':{'type':'long','copy_to':'%s'},'total':{'type':'long'},'hidden':{'type':'long','doc_values':false},
                 'sold':{'type':'boolean'},'new':{'type':'boolean'},'at':{'type':'date'},'brand':{'type':'keyword'},
                 'ship':{'properties':{'days':{'type':'short'},'to':{'properties':{'zone':{'type':'long'}}}}},
                 'rank':{'type':'long'%s}%s}}""".formatted(feeTarget, moreOnRank, moreFields);
    }

    String source() {
        List<String> members = new ArrayList<>(List.of(member("price"), member("stock"), "'new':false"));
        for (String field : List.of("cost", "views", "odd", "fallback", "sold", "at", "brand", "ship")) {
            if (random.nextInt(8) > 0) members.add(member(field));
        }
        for (String field : List.of("fee", "total", "hidden", "late", "rank", "ship.days", "ignored")) {
            if (random.nextInt(6) == 0) members.add(member(field));
        }
        String source = "{" + String.join(",", members) + "}";
        return random.nextBoolean() ? source : source.replace("':", "': ").replace(",'", ", '");
    }

    String changes() {
        String field = random.nextInt(3) == 0
                ? pick("price", "stock")
                : pick(
                        "cost",
                        "views",
                        "odd",
                        "fallback",
                        "sold",
                        "new",
                        "at",
                        "ship",
                        "ship",
                        "brand",
                        "fee",
                        "total",
                        "hidden",
                        "late",
                        "rank",
                        "ship.days",
                        "ignored");
        return "{" + member(field) + (field.equals("price") || random.nextBoolean() ? "" : "," + member("price")) + "}";
    }

    /** The same source with other numbers in some places, or in none. */
    String resent(String source) {
        return NUMBER.matcher(source)
                .replaceAll((MatchResult old) -> random.nextInt(6) == 0 ? "" + number() : old.group());
    }

    private String member(String field) {
        return "'" + field + "':" + value(field);
    }

    private String value(String field) {
        if (field.equals("ship"))
            return "{" + pick(member("days"), "'to':{" + member("zone") + "}", member("days") + ",'to':{'zone':1}")
                    + "}";
        int oddity = random.nextInt(field.equals("price") ? 400 : 40);
        if (oddity == 0) return "null";
        if (oddity == 1) return "[" + plain(field) + "]";
        if (oddity == 2) return "[" + plain(field) + "," + plain(field) + "]";
        if (oddity == 3) return "'nonsense'";
        return oddity == 4 ? "''" : plain(field);
    }

    private String plain(String field) {
        return switch (field) {
            case "price", "cost" -> number() + pick("", ".9", ".90", ".5e0");
            case "sold", "new" -> pick("true", "false", "'true'");
            case "at" -> pick("'2026-01-" + random.nextInt(10, 29) + "'", "176700000" + random.nextInt(1000, 9999));
            case "brand" -> pick("'acme'", "'bolt'");
            default -> random.nextInt(10) == 0 ? "'" + number() + "'" : "" + number();
        };
    }

    /** Now and then it is outside all that a segment was written with. */
    private int number() {
        return random.nextInt(30) == 0 ? random.nextInt(-2_000, 2_000) : random.nextInt(200);
    }

    String query() {
        String field = NUMBERS.get(random.nextInt(random.nextBoolean() ? 2 : NUMBERS.size()));
        return switch (random.nextInt(10)) {
            case 0 -> "{'term':{'%s':%d}}".formatted(field, number());
            case 1 -> "{'terms':{'%s':[%d,%d,%d,%d,7]}}".formatted(field, number(), number(), number(), number());
            case 2 -> "{'term':{'%s':%b}}".formatted(pick("sold", "new"), random.nextBoolean());
            case 3 -> "{'exists':{'field':'%s'}}".formatted(pick(field, "sold", "rank.raw"));
            case 4 -> "{'range':{'at':{'gte':'2026-01-%d'}}}".formatted(random.nextInt(10, 29));
            case 5 -> "{'bool':{'filter':%s,'%s':%s}}".formatted(query(), pick("must", "must_not"), query());
            case 6 -> "{'range':{'%s':{'%s':%d}}}".formatted(field, pick("gt", "lte"), number());
            case 7 -> "{'range':{'_seq_no':{'gte':%d}}}".formatted(random.nextInt(10_000));
            default -> "{'range':{'%s':{'gte':%d,'lt':%d}}}".formatted(field, number() / 2, number());
        };
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
