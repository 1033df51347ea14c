package io.sluice.bench.shop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.bench.shop.ProductFile.Heading;
import io.sluice.bench.shop.ProductFile.Product;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RealGoodsTest {
    @TempDir
    private Path folder;

    @Test
    void readsAFileAsASpreadsheetSavesIt() throws IOException {
        Path file = Files.writeString(
                folder.resolve("products.csv"),
                "\uFEFFName,Brand,Category\r\n\"Café Chair, 18\"\"\r\nhigh\",Müller & Co,Home / Chairs\r\n\r\n,,\r\nLamp\r\n");

        assertThat(ProductFile.read(file, Map.of(Heading.TITLE, "name")))
                .containsExactly(
                        new Product(List.of("café", "chair", "18", "high"), "Home / Chairs", "Müller & Co", List.of()),
                        new Product(List.of("lamp"), "", "", List.of()));
    }

    @Test
    void saysWhatIsWrongWithAFile() throws IOException {
        Path file = folder.resolve("products.tsv");
        assertThatThrownBy(() -> ProductFile.read(file, Map.of())).hasMessageContaining("is not a file");
        Files.writeString(file, "name\tprice\n");
        assertThatThrownBy(() -> ProductFile.read(file, Map.of()))
                .hasMessageContaining("no column 'title', only [name, price]");
        assertThatThrownBy(() -> ProductFile.read(file, Map.of(Heading.TITLE, "name")))
                .hasMessageContaining("no product with a title");
        Files.writeString(file, "title\nCafé chair\n", StandardCharsets.ISO_8859_1);
        assertThatThrownBy(() -> ProductFile.read(file, Map.of())).hasMessageContaining("is not CSV in UTF-8");
    }

    @Test
    void titlesOfOneCategoryAreSplicedAtTheirSharedWords() throws IOException {
        Path file = Files.writeString(folder.resolve("products.csv"), """
                title,category
                red oak table,Tables
                white oak desk,Tables
                small oak lamp,Lamps
                """);
        ShopCatalog catalog = new ShopCatalog(new RealGoods(ProductFile.read(file, Map.of())), 1, 2_000);

        assertThat(IntStream.range(0, catalog.size())
                        .mapToObj(number -> catalog.source(catalog.listing(number, ListingVersion.LOADED)))
                        .map(RealGoodsTest::withoutCode)
                        .distinct())
                .containsExactlyInAnyOrder(
                        "Tables: Red oak table",
                        "Tables: Red oak desk",
                        "Tables: White oak table",
                        "Tables: White oak desk",
                        "Lamps: Small oak lamp");
    }

    private static String withoutCode(JsonNode source) {
        return source.path("category").asText() + ": "
                + source.path("title").asText().replaceFirst(" [a-z]{2}\\d{5}$", "");
    }
}
