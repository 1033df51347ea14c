package io.sluice.bench.vector;

import io.sluice.bench.traffic.Seeds;
import io.sluice.bench.vector.EmbeddingSource.Embedded;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Items with a vector each, and the updates made to them so far. Only one thread may use it while it makes more. */
public final class VectorCatalog {
    public static final String FIELD = "embedding";
    public static final String OTHER_FIELDS = """
            {"department": {"type": "keyword"}, "brand": {"type": "keyword"}, "price": {"type": "long"},
             "in_stock": {"type": "boolean"}, "marker": {"type": "long"}}""";

    static final int PRICES = 1_000;
    static final int BRANDS = 1_000;

    /**
     * An item after a write.
     *
     * @param updates how many had been made by then, this one included
     * @param embedding the number of its vector, or -1 if it is deleted
     * @param partial whether the write changed only its price and stock
     */
    public record State(int id, int updates, int embedding, int price, boolean inStock, boolean partial) {
        boolean deleted() {
            return embedding < 0;
        }

        int brand() {
            return id % BRANDS;
        }
    }

    private final EmbeddingSource source;
    private final long seed;
    private final int size;
    private final Map<Integer, List<State>> changes = new HashMap<>();
    private int updates;

    public VectorCatalog(EmbeddingSource source, long seed, int size) {
        this.source = source;
        this.seed = seed;
        this.size = size;
    }

    int size() {
        return size;
    }

    public int updates() {
        return updates;
    }

    public List<State> loaded(int from, int to) {
        return IntStream.range(from, to).mapToObj(this::loaded).toList();
    }

    private State loaded(int id) {
        SplittableRandom random = Seeds.random(~seed, id);
        return new State(id, 0, id, random.nextInt(PRICES), random.nextBoolean(), false);
    }

    /** Three quarters change price and stock, a fifth bring a new vector, and the rest delete. A deleted item's next write puts it back. */
    public List<State> update(int count) {
        List<State> writes = new ArrayList<>(count);
        while (writes.size() < count) {
            int number = size + updates++;
            SplittableRandom random = Seeds.random(~seed, number);
            State old = after(updates, random.nextInt(size));
            int kind = random.nextInt(20);
            boolean partial = kind >= 5 && !old.deleted();
            int embedding = partial ? old.embedding : kind == 0 && !old.deleted() ? -1 : number;
            writes.add(new State(old.id, updates, embedding, random.nextInt(PRICES), random.nextBoolean(), partial));
            changes.computeIfAbsent(old.id, _ -> new ArrayList<>(1)).add(writes.getLast());
        }
        return writes;
    }

    State after(int someUpdates, int id) {
        for (State state : changes.getOrDefault(id, List.of()).reversed()) {
            if (state.updates <= someUpdates) return state;
        }
        return loaded(id);
    }

    /** Every state that the item has after some number of updates within these bounds. */
    List<State> between(int least, int most, int id) {
        List<State> states = new ArrayList<>(List.of(after(least, id)));
        for (State state : changes.getOrDefault(id, List.of())) {
            if (state.updates > least && state.updates <= most) states.add(state);
        }
        return states;
    }

    Embedded embedded(State item) {
        return source.item(item.embedding, Seeds.random(seed, item.embedding));
    }

    public String bulk(List<State> writes) {
        StringBuilder out = new StringBuilder();
        for (State item : writes) {
            String action = item.deleted() ? "delete" : item.partial ? "update" : "index";
            out.append("{\"" + action + "\":{\"_id\":\"" + item.id + "\"}}\n");
            String values = "\"price\":" + item.price + ",\"in_stock\":" + item.inStock;
            if (item.partial) {
                out.append("{\"doc\":{" + values + "}}\n");
            } else if (!item.deleted()) {
                Embedded embedded = embedded(item);
                out.append("{\"department\":\"" + embedded.department() + "\",\"brand\":\"" + item.brand() + "\","
                        + values + ",\"" + FIELD + "\":"
                        + Arrays.toString(embedded.vector()).replace(" ", "") + "}\n");
            }
        }
        return out.toString();
    }
}
