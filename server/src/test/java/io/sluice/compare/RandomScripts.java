package io.sluice.compare;

import static io.sluice.compare.Dice.json;
import static io.sluice.compare.Dice.object;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Random scripts that are nearly always well typed, and the searches and updates that run them on a {@link RandomCatalog}. */
final class RandomScripts {
    private static final ObjectNode PARAMS = json("""
            {'i':7,'big':3000000000,'x':2.5,'s':'Oak','yes':true,'list':[3,1,2,1],'words':['b','a'],'map':{'a':1,'b':20},'field':'stock'}""");

    private final Dice dice;
    private final List<String> wholes = new ArrayList<>();
    private final List<String> decimals = new ArrayList<>();
    private boolean hasDoc;
    private boolean hasFunctions;
    private int names;

    RandomScripts(Dice dice) {
        this.dice = dice;
    }

    ObjectNode search() {
        ObjectNode search = object("size", 5, "_source", false, "sort", List.of("n"));
        ObjectNode valued = object("exists", object("field", "stock"));
        switch (dice.between(0, 9)) {
            case 0 -> search.set("query", object("script", object("script", script(true, this::flag))));
            case 1 ->
                search.set(
                        "query",
                        object(
                                "bool",
                                object(
                                        "filter",
                                        List.of(
                                                object(
                                                        "script",
                                                        object(
                                                                "script",
                                                                "doc['stock'].value > " + dice.between(0, 20))),
                                                valued))));
            case 2 -> search.set("sort", sort("number", script(true, this::decimal)));
            case 3 -> search.set("sort", sort("string", script(true, depth -> "'' + " + text(depth))));
            case 4 -> {
                // Scores are rounded differently, so the order is not left to them.
                ObjectNode score = object(
                        "script", script(true, depth -> "_score + Math.min(1e6, Math.abs(" + whole(depth) + "))"));
                search.put("track_scores", true)
                        .set(
                                "query",
                                dice.oneIn(2)
                                        ? object(
                                                "script_score",
                                                score.setAll(object(
                                                        "query",
                                                        valued,
                                                        "boost",
                                                        dice.maybe(2),
                                                        "min_score",
                                                        dice.maybe(4.5))))
                                        : object(
                                                "function_score",
                                                object(
                                                        "functions",
                                                        List.of(object("script_score", score, "weight", dice.maybe(3))),
                                                        "boost_mode",
                                                        dice.maybe("sum", "replace"))));
            }
            case 5, 6 -> search.put("size", 0).set("aggs", object("a", aggregation()));
            default ->
                search.set(
                        "script_fields",
                        object(
                                "f",
                                object(
                                        "script",
                                        script(
                                                true,
                                                depth -> "["
                                                        + String.join(
                                                                ", ",
                                                                whole(depth),
                                                                "'' + " + decimal(depth),
                                                                flag(depth),
                                                                text(depth),
                                                                list(depth))
                                                        + "]"))));
        }
        return search;
    }

    private JsonNode sort(String type, ObjectNode script) {
        return Json.MAPPER.valueToTree(List.of(
                object("_script", object("type", type, "script", script, "order", dice.pick("asc", "desc"))), "n"));
    }

    private ObjectNode aggregation() {
        ObjectNode small = script(true, depth -> whole(depth) + " % 50");
        return switch (dice.between(0, 7)) {
            case 0 ->
                object(
                        "terms",
                        object("script", script(true, dice.pick(this::text, this::list, this::flag)), "size", 500));
            case 1 -> object("terms", object("script", small, "value_type", dice.pick("long", "double"), "size", 500));
            case 2 ->
                object(
                        dice.pick("cardinality", "value_count"),
                        object("script", script(true, dice.pick(this::text, this::list))));
            case 3 -> object("histogram", object("script", small, "interval", 5));
            case 4 -> object("range", object("script", small, "ranges", List.of(object("to", 3), object("from", 3))));
            case 5 ->
                object(
                        "stats",
                        object(
                                "field",
                                dice.pick("stock", "seller.rank"),
                                "script",
                                dice.pick("_value * 2", "_value / 2", "Math.abs(_value)"),
                                "missing",
                                dice.maybe(3)));
            case 6 ->
                dice.pick(
                        object("terms", object("field", "stock", "script", "_value / 2", "size", 500)),
                        object(
                                "terms",
                                object(
                                        "field",
                                        "brand",
                                        "script",
                                        "'x' + _value.length()",
                                        "missing",
                                        dice.maybe("no"))),
                        object(
                                "date_histogram",
                                object(
                                        "field",
                                        "listed",
                                        "script",
                                        "_value + 86400000L",
                                        "calendar_interval",
                                        "month")),
                        object("max", object("script", dice.pick("_score", "doc['listed']"))),
                        object("sum", object("script", "doc['stock']", "missing", 1)));
            default -> object(dice.pick("min", "max", "sum", "avg", "stats"), object("script", small));
        };
    }

    /** The body of an update. */
    ObjectNode update() {
        ObjectNode script = script(
                false,
                depth -> dice.pick(
                        "ctx._source.stock = (int) (" + whole(depth) + " % 100)",
                        "ctx._source.n += " + dice.pick("0", "0.5", "params.i - 7"),
                        "ctx._source.brand = " + text(depth),
                        "if (" + flag(depth) + ") ctx.op = '" + dice.pick("noop", "none", "delete") + "'",
                        "ctx._source.remove('" + dice.pick("tags", "rating", "no") + "')",
                        "if (ctx._source.tags instanceof List) { ctx._source.tags.removeIf(t -> t.length() > 3); ctx._source.tags.add(params.s) } else { ctx._source.tags = params.words }",
                        "ctx._source.seller.name = ctx._id + ctx._version"));
        return object(
                "script", script, "upsert", dice.maybe(object("n", 1000 + names)), "scripted_upsert", dice.maybe(true));
    }

    private ObjectNode script(boolean onDoc, IntFunction<String> result) {
        wholes.clear();
        decimals.clear();
        hasDoc = onDoc;
        hasFunctions = dice.oneIn(3);
        String functions = hasFunctions
                ? "long fold(def l, long n) { for (def x : l) { if (x === null) continue; n = n * 31 + x } return n } def half(def x) { x / 2 } "
                : "";
        String statements = String.join(" ", dice.some(0, 4, this::statement));
        return object(
                "source",
                functions + statements + (onDoc && dice.oneIn(2) ? " return " : " ") + result.apply(3),
                "params",
                PARAMS);
    }

    private String statement() {
        String name = "v" + names++;
        if (wholes.isEmpty() || dice.oneIn(3)) {
            boolean isWhole = wholes.isEmpty() || dice.oneIn(2);
            String type =
                    isWhole ? dice.pick("int", "long", "def", "byte", "short") : dice.pick("double", "float", "def");
            String declaration = type + " " + name + " = (" + type + ") " + (isWhole ? whole(2) : decimal(2)) + ";";
            (isWhole ? wholes : decimals).add(name);
            return declaration;
        }
        return switch (dice.between(0, 5)) {
            case 0 -> "if (" + flag(2) + ") { " + change() + " } else " + change();
            case 1 ->
                "for (int " + name + " = 0; " + name + " < 5; " + name + "++) { if (" + name + " == " + whole(1) + ") "
                        + dice.pick("break", "continue") + "; " + change() + " }";
            case 2 -> "for (" + name + " in " + list(2) + ") " + dice.among(wholes) + " += " + name + ";";
            case 3 -> "int " + name + " = 3; while (" + name + "-- > 0) { " + change() + " }";
            default -> change();
        };
    }

    private String change() {
        if (!decimals.isEmpty() && dice.oneIn(3))
            return dice.among(decimals) + dice.pick(" += ", " *= ", " -= ") + decimal(1) + ";";
        return dice.among(wholes)
                + dice.pick("++", "--", " += " + decimal(1), " *= " + whole(1), " ^= " + whole(1), " >>= 1", " %= 7")
                + ";";
    }

    private String whole(int depth) {
        if (depth == 0 || dice.oneIn(5)) {
            if (!wholes.isEmpty() && dice.oneIn(2)) return dice.among(wholes);
            if (hasDoc && dice.oneIn(2))
                return dice.pick(
                        "doc['n'].value",
                        "doc.tags.size()",
                        "(doc[params.field].empty ? 0 : doc[params.field][-1])",
                        "Integer.parseInt(doc['_id'].value.substring(1))",
                        "(doc.listed.size() == 0 ? 0 : doc.listed.value."
                                + dice.pick(
                                        "toInstant().toEpochMilli()",
                                        "dayOfWeek.value",
                                        "getHour()",
                                        "plusDays(40).monthValue")
                                + ")");
            return dice.pick(
                    "0",
                    "3",
                    "-5",
                    "40L",
                    "2147483647",
                    "0x70",
                    "Long.MIN_VALUE",
                    "params.i",
                    "params.big",
                    "params.map.b",
                    "params['list'][1]");
        }
        int less = depth - 1;
        return switch (dice.between(0, 9)) {
            case 0 -> "(" + flag(less) + " ? " + whole(less) + " : " + whole(less) + ")";
            case 1 -> "((" + dice.pick("int", "long", "short") + ") " + decimal(less) + ")";
            case 2 -> "(" + dice.pick("-", "~", "+") + "(" + whole(less) + "))";
            case 3 ->
                "(" + whole(less) + dice.pick(" / 3", " % 4L", " / params.i", " << 33", " >>> 2", " >> params.i") + ")";
            case 4 ->
                dice.pick(
                        "Math.round(" + decimal(less) + ")",
                        text(less) + ".length()",
                        text(less) + ".indexOf('a')",
                        list(less) + ".size()");
            case 5 ->
                hasFunctions
                        ? dice.pick("fold(" + list(less) + ", 1)", "half(" + whole(less) + ")")
                        : "((def) (params.no?.a ?: " + whole(less) + "))";
            default ->
                "(" + String.join(dice.pick(" + ", " - ", " * "), whole(less), whole(less))
                        + dice.pick("", "", " & 1023", " | 5 ^ " + whole(0)) + ")";
        };
    }

    private String decimal(int depth) {
        if (depth == 0 || dice.oneIn(5)) {
            if (!decimals.isEmpty() && dice.oneIn(2)) return dice.among(decimals);
            if (hasDoc && dice.oneIn(3)) return "(doc['rating'].size() > 0 ? doc['rating'].value : 0.5)";
            return dice.pick("0.1", "0.1f", "1e3", "-2.5F", "params.x");
        }
        int less = depth - 1;
        return switch (dice.between(0, 4)) {
            case 0 -> "(" + flag(less) + " ? " + decimal(less) + " : " + whole(less) + ")";
            case 1 ->
                "Math." + dice.pick("floor(", "abs(", "max(1, ", "signum(") + dice.pick(decimal(less), whole(less))
                        + ")";
            case 2 -> "(" + whole(less) + dice.pick(" / 4.0", " % 1.5f", " * params.x") + ")";
            default ->
                "(" + decimal(less) + dice.pick(" + ", " - ", " * ") + dice.pick(decimal(less), whole(less)) + ")";
        };
    }

    private String flag(int depth) {
        if (depth == 0)
            return hasDoc
                    ? dice.pick("doc.brand.empty", "(doc.active.contains(true) && doc.containsKey('title'))")
                    : "params.yes";
        int less = depth - 1;
        return switch (dice.between(0, 6)) {
            case 0 -> "(" + flag(less) + dice.pick(" && ", " || ", " ^ ", " == ", " && !") + flag(less) + ")";
            case 1 ->
                dice.pick(
                        text(less) + ".contains('a')",
                        "(" + text(less) + " != " + text(less) + ")",
                        list(less) + ".contains(1)");
            case 2 ->
                "((def) " + dice.pick(whole(less), decimal(less)) + " instanceof "
                        + dice.pick("int", "long", "Double", "Number") + ")";
            default ->
                "(" + dice.pick(whole(less), decimal(less)) + dice.pick(" < ", " <= ", " > ", " >= ", " == ", " != ")
                        + whole(less) + ")";
        };
    }

    private String text(int depth) {
        if (depth == 0)
            return hasDoc && dice.oneIn(2)
                    ? "(doc.brand.empty ? 'none' : doc['brand'].value)"
                    : dice.pick("'a b'", "\"it's\"", "params.s", "params.words[0]");
        int less = depth - 1;
        return switch (dice.between(0, 3)) {
            case 0 ->
                text(less) + dice.pick(".toUpperCase()", ".trim()", ".replace('a', 'xy')", ".splitOnToken(' ')[0]");
            case 1 ->
                dice.pick(
                        "String.valueOf(" + whole(less) + ")",
                        list(less) + ".toString()",
                        "String.join('-', params.words)");
            default ->
                "(" + text(less) + " + "
                        + dice.pick(whole(less), decimal(less), flag(less), text(less), "params.map", "null") + ")";
        };
    }

    private String list(int depth) {
        if (depth == 0) return dice.pick("params.list", "[1, 5]", hasDoc ? "doc['stock']" : "[]");
        int less = depth - 1;
        return dice.pick(
                "[" + whole(less) + ", " + whole(less) + "]",
                "new ArrayList(" + list(less) + ")",
                list(less) + ".findAll(e -> e > " + whole(0) + ")",
                list(less) + ".stream().map(e -> e * 2).distinct().collect(Collectors.toList())");
    }
}
