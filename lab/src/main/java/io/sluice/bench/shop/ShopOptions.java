package io.sluice.bench.shop;

import static io.sluice.option.Arguments.require;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.json.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The catalog, its index and its shoppers, as a picocli mixin. */
public final class ShopOptions {
    @Option(names = "--items", description = "Listings in the catalog.")
    public int items = 1_000_000;

    @Option(names = "--shards", description = "Number of shards.")
    public int shards = 1;

    @Option(names = "--seed", description = "Decides the listings, the strings that shoppers type and the updates.")
    public long seed = 1;

    @Option(
            names = "--index-setting",
            paramLabel = "NAME=VALUE",
            description = "One more setting for the new index. A value with commas is a list.")
    public Map<String, String> indexSettings = new TreeMap<>();

    @Option(
            names = "--products",
            paramLabel = "FILE",
            description = "Grow the catalog and its searches from the real products in this CSV or .tsv file.")
    @Nullable
    Path products;

    @Option(
            names = "--column",
            paramLabel = "HEADING=NAME",
            description = "What that file calls its title, category, brand or description, if not that.")
    Map<ProductFile.Heading, String> columns = new TreeMap<>();

    @Option(names = "--traffic-seed", description = "Decides the searches.")
    public long trafficSeed = 1;

    @Option(names = "--repeats", paramLabel = "SHARE", description = "Searches that repeat one of the last minute.")
    public double repeats = 0.3;

    @Option(names = "--any-word", paramLabel = "SHARE", description = "Text searches that need only one word (OR).")
    double anyWord;

    @Option(names = "--boosted", paramLabel = "SHARE", description = "Text searches with a function_score.")
    double boosted;

    @Option(names = "--kinds", split = ",", paramLabel = "KIND", description = "Send only these kinds of search.")
    Set<SearchKind> kinds = EnumSet.allOf(SearchKind.class);

    public void validate() {
        require(items >= 1_000 && items <= 2_000_000_000, "--items must be from 1,000 to 2,000,000,000");
        require(shards >= 1, "--shards must be at least 1");
        require(
                Stream.of(repeats, anyWord, boosted).allMatch(share -> share >= 0 && share <= 1),
                "--repeats, --any-word and --boosted are shares from 0 to 1");
    }

    public Goods goods(long catalogSeed) throws IOException {
        require(products != null || columns.isEmpty(), "--column needs --products");
        return products == null ? new InventedGoods(catalogSeed) : new RealGoods(ProductFile.read(products, columns));
    }

    public Shoppers.Habits habits() {
        return new Shoppers.Habits(kinds, repeats, anyWord, boosted);
    }

    /** The body that creates the index. */
    public ObjectNode definition() {
        ObjectNode definition = definition(shards);
        ObjectNode settings = definition.withObjectProperty("settings");
        indexSettings.forEach((name, value) -> {
            if (value.contains(",")) List.of(value.split(",")).forEach(settings.putArray(name)::add);
            else settings.put(name, value);
        });
        return definition;
    }

    public static ObjectNode definition(int shards) {
        ObjectNode definition = Json.object();
        definition.putObject("settings").put("number_of_shards", shards);
        definition
                .putObject("mappings")
                .put("dynamic", "strict")
                .set("properties", Json.parse(ShopCatalog.MAPPED_FIELDS.getBytes(StandardCharsets.UTF_8)));
        return definition;
    }
}
