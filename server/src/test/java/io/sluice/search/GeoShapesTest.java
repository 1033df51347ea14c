package io.sluice.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.sluice.binary.AtFeatureLevel;
import io.sluice.compare.Dice;
import io.sluice.index.IndexResources;
import io.sluice.json.Json;
import io.sluice.mapping.CutInput;
import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.ParsedDocument;
import io.sluice.mapping.field.GeoShape;
import io.sluice.mapping.field.Triangulation;
import io.sluice.query.limit.RequestWork;
import io.sluice.query.shape.ShapeQuery;
import io.sluice.write.FakeCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.document.LatLonShape;
import org.apache.lucene.document.ShapeField.QueryRelation;
import org.apache.lucene.geo.Polygon;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Shapes against an exact model. Their corners are on a small lattice and their sides level, upright or diagonal, so borders often
 * coincide. Every face, side and corner that they can make together then has a point at a quarter of the lattice's step, and a shape is
 * known by which of those it has.
 */
final class GeoShapesTest {
    private static final int SIZE = 5;
    private static final int QUARTERS = 4 * SIZE + 1;

    private Dice dice = new Dice(1);
    private SearchRig rig;

    /** As well-known text, and by its points. */
    private record Shape(String text, BitSet points) {}

    @BeforeEach
    void open(@TempDir Path root) throws IOException {
        FakeCatalog catalog = new FakeCatalog(1, """
                {"properties": {"area": {"type": "geo_shape"}, "place": {"type": "geo_point"},
                  "loose": {"type": "geo_shape", "ignore_malformed": true}}}""");
        catalog.replaceSettings("{\"corrected\": \"0.6\"}");
        rig = new SearchRig(root, 2, new IndexResources(), catalog);
    }

    @AfterEach
    void close() throws IOException {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void everyRelationIsThatOfTheModel(long seed) throws IOException {
        dice = new Dice(seed);
        List<Shape> shapes = dice.some(600, 600, this::shape);
        rig.load(
                shapes.stream().map(shape -> "{'area': '" + shape.text() + "'}").toArray(String[]::new));
        for (int round = 0; round < 60; round++) {
            Shape asked = dice.oneIn(4) ? shapes.get(round) : shape();
            assertFinds(shapes, asked, "intersects", BitSet::intersects);
            assertFinds(shapes, asked, "disjoint", (own, other) -> !own.intersects(other));
            assertFinds(shapes, asked, "within", (own, other) -> own.stream().allMatch(other::get));
            assertFinds(
                    shapes, asked, "contains", (own, other) -> other.stream().allMatch(own::get));
        }
    }

    @Test
    void aPlaceOnAnyBorderBelongsToItsShape() throws IOException {
        int side = SIZE + 1;
        rig.load(IntStream.range(0, side * side)
                .mapToObj(n -> "{'place': [%s, %s]}".formatted(longitude(n % side), latitude(n / side)))
                .toArray(String[]::new));
        for (Shape asked : dice.some(150, 150, this::shape))
            for (String relation :
                    List.of("intersects", asked.text().contains("LINE") ? "intersects" : "within", "disjoint"))
                assertThat(found("{'geo_shape': {'place': {'shape': '%s', 'relation': '%s'}}}"
                                .formatted(asked.text(), relation)))
                        .as("%s %s", relation, asked.text())
                        .containsExactlyInAnyOrderElementsOf(IntStream.range(0, side * side)
                                .filter(n -> asked.points().get(4 * (n % side) + 4 * (n / side) * QUARTERS)
                                        != relation.equals("disjoint"))
                                .mapToObj(String::valueOf)
                                .toList());
    }

    private void assertFinds(List<Shape> shapes, Shape asked, String relation, BiPredicate<BitSet, BitSet> model) {
        List<String> found =
                found("{'geo_shape': {'area': {'shape': '%s', 'relation': '%s'}}}".formatted(asked.text(), relation));
        assertThat(IntStream.range(0, shapes.size())
                        .filter(n -> found.contains("" + n)
                                != model.test(shapes.get(n).points(), asked.points()))
                        .mapToObj(n -> (found.contains("" + n) ? "wrongly " : "not ")
                                + shapes.get(n).text())
                        .limit(3))
                .as("%s %s", relation, asked.text())
                .isEmpty();
    }

    private Shape shape() {
        List<Shape> parts = dice.some(1, dice.oneIn(2) ? 1 : 4, this::part);
        if (parts.size() == 1) return parts.getFirst();
        BitSet points = new BitSet();
        parts.forEach(part -> points.or(part.points()));
        return new Shape(
                parts.stream().map(Shape::text).collect(Collectors.joining(", ", "GEOMETRYCOLLECTION (", ")")), points);
    }

    private Shape part() {
        int side = dice.between(1, SIZE);
        int left = dice.between(0, SIZE - side);
        int low = dice.between(0, SIZE - side);
        int right = left + side;
        int top = low + side;
        BiPredicate<Double, Double> inBox = (x, y) -> x >= left && x <= right && y >= low && y <= top;
        return switch (dice.between(0, side < 3 ? 6 : 8)) {
            case 0 -> of("POINT " + path(left, low), (x, y) -> x == left && y == low);
            case 1 -> of("LINESTRING " + path(left, low, right, top), inBox.and((x, y) -> x - left == y - low));
            case 2 ->
                of(
                        "LINESTRING " + path(left, low, right, low, right, top),
                        inBox.and((x, y) -> y == low || x == right));
            case 3 ->
                of(
                        "BBOX (%s, %s, %s, %s)"
                                .formatted(longitude(left), longitude(right), latitude(top), latitude(low)),
                        inBox);
            case 4 ->
                of(
                        polygon(path(left, low, right, low, right, top, left, low)),
                        inBox.and((x, y) -> x - left >= y - low));
            case 5 ->
                of(
                        polygon(path(left, low, left, top, right, top, left, low)),
                        inBox.and((x, y) -> x - left <= y - low));
            case 6 ->
                of(
                        polygon(path(left, top, right, top, right, low, left, top)),
                        inBox.and((x, y) -> x - left >= top - y));
            case 7 ->
                of(
                        polygon(path(
                                left, low, right, low, right, low + 1, left + 1, low + 1, left + 1, top, left, top,
                                left, low)),
                        inBox.and((x, y) -> x <= left + 1 || y <= low + 1));
            default ->
                of(
                        polygon(ring(left, low, right, top) + ", " + ring(left + 1, low + 1, right - 1, top - 1)),
                        inBox.and((x, y) -> x <= left + 1 || x >= right - 1 || y <= low + 1 || y >= top - 1));
        };
    }

    private static Shape of(String text, BiPredicate<Double, Double> has) {
        BitSet points = new BitSet();
        for (int n = 0; n < QUARTERS * QUARTERS; n++)
            points.set(n, has.test((n % QUARTERS) / 4.0, Math.floorDiv(n, QUARTERS) / 4.0));
        return new Shape(text, points);
    }

    private static String polygon(String rings) {
        return "POLYGON (" + rings + ")";
    }

    private static String ring(int left, int low, int right, int top) {
        return path(left, low, right, low, right, top, left, top, left, low);
    }

    private static String path(int... corners) {
        return IntStream.range(0, corners.length / 2)
                .mapToObj(i -> longitude(corners[2 * i]) + " " + latitude(corners[2 * i + 1]))
                .collect(Collectors.joining(", ", "(", ")"));
    }

    /** Neither is on the index's grid. */
    private static double longitude(int x) {
        return (-70 + 37 * x) / 100.0;
    }

    private static double latitude(int y) {
        return (4_410 + 23 * y) / 100.0;
    }

    private JsonNode search(String body) {
        JsonNode answer = rig.node("p").request("search", "preference=_only_local", body);
        assertThat(answer.has("error")).as("%s", answer).isFalse();
        return answer;
    }

    private List<String> found(String query) {
        return search("{'size': 10000, '_source': false, 'query': " + query + "}")
                .at("/hits/hits")
                .findValuesAsText("_id");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'geo_shape': {'place': {'shape': 'POINT (13.4 52.5)'}}}                                    | 0
            {'geo_shape': {'place': {'shape': 'BBOX (13.4, 14, 53, 52.5)'}}}                            | 0
            {'geo_bounding_box': {'place': {'top_left': [13.4, 53], 'bottom_right': [14, 52.5]}}}       | 0
            {'geo_polygon': {'place': {'points': [[13.4, 52.5], [14, 52.5], [14, 53], [13.4, 53]]}}}    | 0
            {'geo_shape': {'area': {'shape': 'BBOX (1, 4, 47, 50)', 'relation': 'disjoint'}}}           | 1
            {'geo_shape': {'area': {'shape': 'BBOX (175, -175, 1, -1)', 'relation': 'contains'}}}       | 1
            {'geo_shape': {'area': {'shape': {'type': 'circle', 'coordinates': [2.6, 48.8], 'radius': '25km'}, 'relation': 'contains'}}} | 0
            {'geo_shape': {'area': {'shape': {'type': 'circle', 'coordinates': [2.6, 48.8], 'radius': '300km'}, 'relation': 'within'}}} | 0
            {'geo_shape': {'loose': {'shape': 'POINT (8.5 47.5)'}}}                                     | 0
            """)
    void bordersBoxesAndCirclesAreReadAsTheyAreMeant(String query, String expected) throws IOException {
        rig.load("""
                {'place': [13.4, 52.5], 'area': ['BBOX (2, 2.8, 49.2, 48.5)', 'BBOX (2.4, 3.4, 49.5, 48)'], 'loose': {'type': 'Polygon',
                 'orientation': 'clockwise', 'coordinates': [[[8.1, 47.1], [8.1, 47.9], [8.9, 47.9], [8.9, 47.1], [8.1, 47.1]]]}}""", "{'place': [13.39, 52.49], 'area': 'BBOX (170, -170, 5, -5)'}");
        assertThat(found(query)).containsExactly(expected);
    }

    @Test
    void fieldsLeaveOutWhatWasSkippedAsMalformed() throws IOException {
        rig.load("{'loose': ['ask the seller', 'POINT (1 2)', {'type': 'blob'}]}");
        assertThat(search("{'fields': ['loose']}").at("/hits/hits/0/fields/loose"))
                .hasToString("[\"POINT (1 2)\"]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            'POLYGON ((170 0, -170 0, -170 5, 170 5, 170 0))'                                               | date line
            'POLYGON ((176 -20, 180 -20, -180 -20, -177 -20, -177 -15, -180 -15, 180 -15, 176 -15, 176 -20))' | date line
            'POLYGON ((176 -20, 176 -15, 180 -15, -180 -15, -177 -15, -177 -20, -180 -20, 180 -20, 176 -20))' | date line
            'POLYGON ((176 -20, 180 -20, -177 -20, -177 -15, -180 -15, 176 -15, 176 -20))'                  | date line
            {'type': 'polygon', 'orientation': 'cw', 'coordinates': [[[170,0],[170,5],[-170,5],[-170,0],[170,0]]]} | date line
            'POLYGON ((172 52, 188 52, 188 53, 172 52))'                                                    | longitude 188
            {'type': 'point', 'coordinates': [-188, 52]}                                                    | longitude -188
            """)
    void aValidShapeThatCannotBeIndexedIsRefusedAndNotSkipped(String shape, String words) {
        assertThatThrownBy(() -> parse("{'loose': " + shape + "}")).hasMessageContaining(words);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "-180 -90, 180 -90, 180 90, -180 90, -180 -90",
                "-180 -60, 180 -60, 180 75, -180 75, -180 70, -140 70, -140 50, -180 50, -180 -60",
                "-180 -60, -180 60, 180 60, 180 -60, -180 -60",
                "-180 -90, -180 -70, -60 -65, 60 -72, 180 -70, 180 -90, -180 -90",
                "-180 10, -180 20, -60 25, 60 22, 180 20, 180 10, 60 5, -60 8, -180 10"
            })
    void aRingRoundTheEarthIsTaken(String ring) {
        assertThatCode(() -> parse("{'area': 'POLYGON ((" + ring + "))'}")).doesNotThrowAnyException();
    }

    private void parse(String source) {
        update(null, source);
    }

    /** As a primary judges a write. Returns how many fields it makes. */
    private int update(@Nullable String former, String source) {
        ParsedDocument parsed = DocumentParser.parse(rig.schema, "1", Json.toBytes(SearchRig.json(source)));
        CutInput.requireNoNew(parsed, rig.schema, "1", former == null ? null : Json.toBytes(SearchRig.json(former)));
        return ((ParsedDocument.Fields) parsed).fields().size();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            loose | POINT (250 10)                                                     | false
            loose | POLYGON ((177 -19, -178 -19, -178 -16, 177 -16, 177 -19))          | false
            area  | POLYGON ((176 -20, -177 -17, -180 -15, 180 -14, 176 -15, 176 -20)) | true
            """)
    void aShapeThatAnEarlierReleaseTookIsReplayedAndUpdatedAsItWas(String field, String shape, boolean indexed) {
        String source = "{'%s': '%s'}".formatted(field, shape);
        assertThatThrownBy(() -> update("{}", source)).hasMessageContaining("[" + field + "]");
        assertThat(update(source, source) > update(null, "{}") + 1).isEqualTo(indexed);
    }

    @Test
    @AtFeatureLevel(3)
    void aShapeThatAnOlderNodeCouldNotReplayWaitsForTheLevel() {
        assertThatThrownBy(() -> parse("{'area': {'type': 'point', 'orientation': 'left', 'coordinates': [1, 2]}}"))
                .hasMessageContaining("feature level 4");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BBOX (11.0, 11.2, 48.3, 48.2)",
                "POLYGON ((11.0 48.2, 11.2 48.2, 11.2 48.3, 11.0 48.3, 11.0 48.2))",
                "LINESTRING (11.0 48.2, 11.2 48.2)"
            })
    void sidesOnOneParallelNeedNotMeet(String shape) throws IOException {
        rig.load("{'area': 'POLYGON ((11.3 48.2, 11.1 48.0, 11.8 48.2, 11.3 48.2))'}");
        assertThat(found("{'geo_shape': {'area': {'shape': '" + shape + "'}}}")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"11.0, 0.1", "-2.5, 0.703125", "0, 1"})
    void trianglesOfAnySlopeMeetAsInWholeNumbers(double origin, double step) throws IOException {
        List<int[]> all = dice.some(400, 400, this::corners);
        Function<int[], String> text = at -> IntStream.of(0, 2, 4, 0)
                .mapToObj(i -> (origin + step * at[i]) + " " + (origin + step * at[i + 1]))
                .collect(Collectors.joining(", ", "'POLYGON ((", "))'"));
        rig.load(all.stream().map(at -> "{'area': " + text.apply(at) + "}").toArray(String[]::new));
        for (int[] asked : dice.some(80, 80, this::corners))
            assertThat(found("{'geo_shape': {'area': {'shape': " + text.apply(asked) + "}}}"))
                    .as(text.apply(asked))
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(0, all.size())
                            .filter(n -> !hasSideBetween(asked, all.get(n)) && !hasSideBetween(all.get(n), asked))
                            .mapToObj(String::valueOf)
                            .toList());
    }

    /** Of a triangle, counterclockwise. */
    private int[] corners() {
        int[] at = IntStream.range(0, 6).map(_ -> dice.between(0, 8)).toArray();
        return leftOf(at, 0, at[4], at[5]) > 0 ? at : corners();
    }

    private static int leftOf(int[] at, int side, int x, int y) {
        return (at[(side + 2) % 6] - at[side]) * (y - at[side + 1])
                - (at[(side + 3) % 6] - at[side + 1]) * (x - at[side]);
    }

    private static boolean hasSideBetween(int[] one, int[] other) {
        return IntStream.of(0, 2, 4)
                .anyMatch(side -> IntStream.of(0, 2, 4).allMatch(i -> leftOf(one, side, other[i], other[i + 1]) < 0));
    }

    /** A square with triangular holes that all touch in its middle. */
    private static Polygon withTouchingHoles(int holes) {
        List<String> rings = new ArrayList<>(List.of("(-50 -50, 50 -50, 50 50, -50 50, -50 -50)"));
        for (int i = 0; i < holes; i++) {
            double from = 2 * Math.PI * i / holes;
            double to = from + 3.0 / holes;
            rings.add("(0 0, %s %s, %s %s, 0 0)"
                    .formatted(20 * Math.cos(from), 20 * Math.sin(from), 20 * Math.cos(to), 20 * Math.sin(to)));
        }
        return (Polygon) GeoShape.parse(Json.MAPPER.valueToTree(polygon(String.join(", ", rings))))
                .parts()
                .getFirst();
    }

    @Test
    void cuttingUpAPolygonCanBeStoppedAndNeverBeginsAStepOfMinutes() {
        AtomicInteger checks = new AtomicInteger();
        assertThatThrownBy(() -> Triangulation.of(withTouchingHoles(120), () -> {
                    if (checks.incrementAndGet() == 10) throw new CancellationException();
                }))
                .isInstanceOf(CancellationException.class);
        assertThatThrownBy(() -> Triangulation.of(withTouchingHoles(1_200), () -> {}))
                .hasMessageContaining("touches itself");
    }

    @ParameterizedTest
    @ValueSource(strings = {"INTERSECTS", "DISJOINT", "WITHIN", "CONTAINS"})
    void aSearchChecksInAsItReadsTriangles(QueryRelation relation) throws IOException {
        try (var directory = new ByteBuffersDirectory();
                var writer = new IndexWriter(directory, new IndexWriterConfig())) {
            for (int n = 0; n < 2_000; n++) {
                Polygon near = new Polygon(new double[] {0, 1, 1, 0}, new double[] {0, 0, 1 + n / 1e4, 0});
                writer.addDocument(List.of(LatLonShape.createIndexableFields("area", near)));
            }
            var query = new ShapeQuery(
                    "area",
                    relation,
                    GeoShape.parse(SearchRig.json("'BBOX (0.5, 2, 2, 0.9)'")).parts());
            AtomicInteger checks = new AtomicInteger();
            try (var reader = DirectoryReader.open(writer)) {
                RequestWork.reportingTo(_ -> checks.incrementAndGet(), () -> new IndexSearcher(reader).count(query));
            }
            assertThat(checks).hasValueGreaterThan(2_000 / 64);
        }
    }
}
