package io.sluice.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.sluice.mapping.field.GeoPoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistanceQueryTest {
    private static final double[][] TOWNS = {{48, 11}, {89.9, 0}, {-89.5, 120}, {0, 179.99}, {-17, -179.9}, {0, 0}};

    private final Random random = new Random(1);

    private GeoPoint place() {
        double[] town = TOWNS[random.nextInt(TOWNS.length)];
        double spread = Math.pow(10, random.nextInt(-6, 3));
        return new GeoPoint(
                Math.clamp(town[0] + spread * random.nextGaussian(), -90, 90),
                Math.IEEEremainder(town[1] + spread * random.nextGaussian(), 360));
    }

    /** Whether it lists the circle or checks candidates, and also where some documents have no doc values. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void matchesWhatLucenesQueryDoes(boolean someAreOld) throws IOException {
        try (Directory directory = new ByteBuffersDirectory();
                IndexWriter writer = new IndexWriter(directory, new IndexWriterConfig())) {
            for (int doc = 0; doc < 5_000; doc++) {
                List<IndexableField> fields = new ArrayList<>();
                boolean old = someAreOld && random.nextInt(10) == 0;
                for (int left = random.nextInt(3); left > 0; left--) {
                    GeoPoint place = place();
                    fields.add(new LatLonPoint("at", place.latitude(), place.longitude()));
                    if (!old) fields.add(new LatLonDocValuesField("at.", place.latitude(), place.longitude()));
                }
                writer.addDocument(fields);
            }
            try (DirectoryReader reader = DirectoryReader.open(writer)) {
                IndexSearcher searcher = new IndexSearcher(reader);
                searcher.setQueryCache(null);
                long found = 0;
                for (int round = 0; round < 200; round++) {
                    GeoPoint centre = place();
                    double metres = Math.pow(10, random.nextDouble(-1, 7.5));
                    List<Integer> expected = matches(
                            searcher,
                            LatLonPoint.newDistanceQuery("at", centre.latitude(), centre.longitude(), metres),
                            1);
                    for (long candidates : new long[] {1, Long.MAX_VALUE})
                        assertThat(matches(searcher, new DistanceQuery("at", "at.", centre, metres), candidates))
                                .as("%s m around %s", metres, centre)
                                .isEqualTo(expected);
                    found += expected.size();
                }
                assertThat(found).isGreaterThan(20_000);
            }
        }
    }

    private static List<Integer> matches(IndexSearcher searcher, Query query, long candidates) throws IOException {
        Weight weight = searcher.createWeight(query, ScoreMode.COMPLETE_NO_SCORES, 1);
        List<Integer> docs = new ArrayList<>();
        for (LeafReaderContext segment : searcher.getLeafContexts()) {
            DocIdSetIterator each =
                    weight.scorerSupplier(segment).get(candidates).iterator();
            while (each.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) docs.add(segment.docBase + each.docID());
        }
        return docs;
    }
}
