package io.sluice.bench.vector;

import io.sluice.bench.vector.VectorCatalog.State;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The kinds of filter that searches have. */
public enum VectorFilter {
    NONE,
    HALF,
    TENTH,
    HUNDREDTH,
    THOUSANDTH,

    /** Half of the departments, and not the query's own. */
    FAR_HALF,

    /** One department, and not the query's own. */
    FAR;

    public interface Passing {
        boolean test(State item, int department);
    }

    /** One filter of a kind. Its query is empty if it passes everything. */
    public record Drawn(String query, Passing passing) {}

    public Drawn draw(int ownDepartment, RandomGenerator random) {
        return switch (this) {
            case NONE -> new Drawn("", (_, _) -> true);
            case HALF -> new Drawn("{\"term\":{\"in_stock\":true}}", (item, _) -> item.inStock());
            case TENTH -> prices(VectorCatalog.PRICES / 10, random);
            case HUNDREDTH -> prices(VectorCatalog.PRICES / 100, random);
            case THOUSANDTH -> {
                int brand = random.nextInt(VectorCatalog.BRANDS);
                yield new Drawn("{\"term\":{\"brand\":\"" + brand + "\"}}", (item, _) -> item.brand() == brand);
            }
            case FAR_HALF -> departments(ownDepartment + 1, EmbeddingSource.DEPARTMENTS / 2);
            case FAR -> departments(ownDepartment + random.nextInt(1, EmbeddingSource.DEPARTMENTS), 1);
        };
    }

    private static Drawn prices(int width, RandomGenerator random) {
        int from = random.nextInt(VectorCatalog.PRICES - width);
        return new Drawn(
                "{\"range\":{\"price\":{\"gte\":" + from + ",\"lt\":" + (from + width) + "}}}",
                (item, _) -> item.price() >= from && item.price() < from + width);
    }

    private static Drawn departments(int first, int count) {
        List<String> names = IntStream.range(first, first + count)
                .mapToObj(department -> "\"" + department % EmbeddingSource.DEPARTMENTS + "\"")
                .toList();
        return new Drawn(
                "{\"terms\":{\"department\":" + names + "}}",
                (_, department) -> Math.floorMod(department - first, EmbeddingSource.DEPARTMENTS) < count);
    }
}
