package io.sluice.warmup;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Made-up requests that use the common field types, operations, queries and aggregations. They are the same every time. */
final class WarmUpRequests {
    private static final int DOCUMENTS = 3_000;
    private static final int OWNERS = 40;
    private static final int VOCABULARY = 30_000;

    /** Each field is named for its type. */
    private static final List<String> TYPES =
            List.of("text", "keyword", "long", "integer", "double", "float", "boolean", "date");

    private static final String AGGREGATIONS = """
            "aggs":{"a":{"terms":{"field":"keyword"}},"b":{"terms":{"field":"tags"}},"c":{"stats":{"field":"double"}},
            "d":{"range":{"field":"double","ranges":[{"to":20},{"from":20,"to":60},{"from":60}]}}}""";

    /** {@code route} is a route's name. */
    record Request(String index, String route, Map<String, String> params, String body) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final BitSet stored = new BitSet();

    static ObjectNode mappings() {
        ObjectNode mappings = Json.object().put("dynamic", "strict");
        ObjectNode fields = mappings.putObject("properties");
        TYPES.forEach(type -> fields.putObject(type).put("type", type));
        fields.putObject("title").put("type", "text");
        Stream.of("owner", "tags", "code")
                .forEach(name -> fields.putObject(name).put("type", "keyword"));
        return mappings;
    }

    Request bulk(int operations) {
        StringBuilder body = new StringBuilder();
        for (int i = 0; i < operations; i++) {
            int id = skewed(DOCUMENTS);
            String target = "{\"_id\":\"" + id + "\",\"routing\":\"" + owner(id) + "\"}}\n";
            int draw = random.nextInt(10);
            if (!stored.get(id) || draw == 0) {
                body.append("{\"index\":").append(target).append(document(id)).append('\n');
                stored.set(id);
            } else if (draw == 1) {
                body.append("{\"delete\":").append(target);
                stored.clear(id);
            } else {
                body.append("{\"update\":").append(target).append("{\"doc\":{" + numbers() + "}}\n");
            }
        }
        return new Request(ScratchNode.WRITTEN, "bulk", Map.of(), body.toString());
    }

    Request search() {
        return random.nextInt(3) == 0 ? ofSearchBox() : ofShop();
    }

    private Request ofSearchBox() {
        String chosen = "{\"terms\":{\"tags\":[\"" + word(20) + "\",\"" + word(20) + "\"]}}";
        String text = words(random.nextInt(1, 3));
        String wanted = switch (random.nextInt(8)) {
            case 0 -> "{\"match_phrase\":{\"title\":\"" + text + "\"}}";
            case 1 -> "{\"match\":{\"title\":{\"query\":\"" + text + "\",\"fuzziness\":\"AUTO\"}}}";
            case 2, 3 -> "{\"term\":{\"keyword\":\"" + word(20) + "\"}}";
            default -> "{\"match\":{\"title\":{\"query\":\"" + text + "\",\"operator\":\"and\"}}}";
        };
        List<String> parts = new ArrayList<>();
        parts.add("\"query\":{\"bool\":{\"must\":" + wanted + ",\"filter\":[" + String.join(",", filters()) + "]"
                + (random.nextInt(4) == 0 ? ",\"must_not\":" + chosen : "") + "}},\"size\":24");
        if (random.nextBoolean()) {
            parts.add("\"sort\":[{\"" + (random.nextBoolean() ? "double" : "_score")
                    + "\":\"desc\"},{\"code\":\"asc\"}]");
            if (random.nextInt(4) == 0) parts.add("\"search_after\":[" + random.nextInt(1, 50) + ",\"code\"]");
        }
        if (random.nextBoolean()) {
            parts.add(AGGREGATIONS + ",\"track_total_hits\":true");
            if (random.nextInt(4) == 0) parts.add("\"post_filter\":" + chosen);
        }
        return new Request(ScratchNode.SEARCHED, "search", Map.of(), "{" + String.join(",", parts) + "}");
    }

    private Request ofShop() {
        Map<String, String> params = new HashMap<>();
        List<String> filters = filters();
        if (random.nextInt(8) > 0) {
            String owner = owner(random.nextInt(DOCUMENTS));
            params.put("routing", owner);
            if (random.nextBoolean()) params.put("preference", "_local");
            filters.addFirst(
                    random.nextInt(8) > 0
                            ? "{\"term\":{\"owner\":\"" + owner + "\"}}"
                            : "{\"terms\":{\"owner\":[\"" + owner + "\",\"" + owner(0) + "\"]}}");
        }
        boolean scored = random.nextInt(3) > 0;
        List<String> parts = new ArrayList<>();
        parts.add("\"query\":{\"bool\":{" + (scored ? "\"must\":" + match() + "," : "") + "\"filter\":["
                + String.join(",", filters) + "]}}");
        if (random.nextInt(8) > 0) parts.add("\"_source\":[\"owner\",\"title\",\"keyword\",\"double\",\"long\"]");
        if (random.nextInt(4) == 0) parts.add(AGGREGATIONS);
        else if (!scored) parts.add("\"sort\":[{\"double\":\"" + (random.nextBoolean() ? "asc" : "desc") + "\"}]");
        return new Request(ScratchNode.SEARCHED, "search", params, "{" + String.join(",", parts) + "}");
    }

    private String match() {
        String operator = random.nextInt(5) == 0 ? ",\"operator\":\"and\"" : "";
        return "{\"multi_match\":{\"query\":\"" + words(random.nextInt(1, 4)) + "\",\"fields\":[\"title^2\",\"text\"]"
                + operator + "}}";
    }

    private List<String> filters() {
        List<String> filters = new ArrayList<>();
        int from = random.nextInt(50);
        if (random.nextInt(3) == 0) filters.add("{\"term\":{\"keyword\":\"" + word(20) + "\"}}");
        if (random.nextInt(3) == 0) filters.add("{\"range\":{\"integer\":{\"gt\":" + from + "}}}");
        if (random.nextInt(3) == 0)
            filters.add("{\"range\":{\"double\":{\"gte\":" + from + ",\"lt\":" + (from + 50) + "}}}");
        if (random.nextInt(8) == 0) filters.add("{\"term\":{\"boolean\":true}}");
        if (random.nextInt(16) == 0) filters.add("{\"range\":{\"date\":{\"lt\":\"" + date() + "\"}}}");
        return filters;
    }

    private String document(int id) {
        return "{\"owner\":\"" + owner(id) + "\",\"code\":\"code-" + id + "\",\"title\":\""
                + words(random.nextInt(3, 12))
                + "\",\"keyword\":\"" + word(20) + "\",\"tags\":[\""
                + words(random.nextInt(1, 5)).replace(" ", "\",\"")
                + "\"],\"float\":" + random.nextInt(50) / 10.0 + ",\"boolean\":" + random.nextBoolean()
                + ",\"date\":\"" + date() + "\"," + numbers() + ",\"text\":\"" + words(10 + skewed(500)) + "\"}";
    }

    private String numbers() {
        return "\"double\":" + random.nextInt(10_000) / 100.0 + ",\"integer\":" + random.nextInt(200) + ",\"long\":"
                + (random.nextLong() >>> random.nextInt(1, 64));
    }

    private Instant date() {
        return Instant.ofEpochSecond(random.nextInt(1 << 30));
    }

    private static String owner(int id) {
        return "owner-" + id % OWNERS;
    }

    private String words(int count) {
        return Stream.generate(() -> word(VOCABULARY)).limit(count).collect(Collectors.joining(" "));
    }

    private String word(int choices) {
        return Integer.toString((skewed(choices) + 1) * 7_919, Character.MAX_RADIX);
    }

    /** From 0 to below the limit, with about as many in each power of ten. */
    private int skewed(int limit) {
        return (int) Math.pow(limit, random.nextDouble()) - 1;
    }
}
