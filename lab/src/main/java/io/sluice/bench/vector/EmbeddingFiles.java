package io.sluice.bench.vector;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.lucene.util.VectorUtil;

/** Real embeddings, from two files in the {@code fvecs} format. A vector's department is the nearest of a few evenly spaced items. */
public final class EmbeddingFiles implements EmbeddingSource {
    private static final long MAX_FILE_BYTES = 2_000_000_000;

    private final List<Embedded> items;
    private final List<Embedded> queries;

    public EmbeddingFiles(Path itemFile, Path queryFile) throws IOException {
        List<float[]> itemVectors = read(itemFile);
        List<float[]> centres = IntStream.range(0, DEPARTMENTS)
                .mapToObj(department -> itemVectors.get(itemVectors.size() / DEPARTMENTS * department))
                .toList();
        items = assigned(itemVectors, centres);
        queries = assigned(read(queryFile), centres);
    }

    private static List<float[]> read(Path file) throws IOException {
        if (Files.size(file) > MAX_FILE_BYTES) throw new IllegalArgumentException(file + " is larger than 2 GB");
        ByteBuffer in = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
        List<float[]> vectors = new ArrayList<>();
        do {
            int dimension = in.remaining() < Integer.BYTES ? 0 : in.getInt();
            if (dimension < 1 || dimension > in.remaining() / Float.BYTES)
                throw new IllegalArgumentException(
                        file + " is no fvecs file, or ends inside vector " + (vectors.size() + 1));
            float[] vector = new float[dimension];
            for (int i = 0; i < dimension; i++) vector[i] = in.getFloat();
            vectors.add(VectorUtil.l2normalize(vector));
        } while (in.hasRemaining());
        return vectors;
    }

    private static List<Embedded> assigned(List<float[]> vectors, List<float[]> centres) {
        return vectors.stream()
                .map(vector -> new Embedded(
                        vector,
                        IntStream.range(0, DEPARTMENTS)
                                .boxed()
                                .max(Comparator.comparingDouble(
                                        department -> VectorUtil.dotProduct(vector, centres.get(department))))
                                .orElseThrow()))
                .toList();
    }

    public int size() {
        return items.size();
    }

    @Override
    public String fingerprint() {
        return "file-" + size() + "x" + dimension();
    }

    @Override
    public int dimension() {
        return items.getFirst().vector().length;
    }

    @Override
    public Embedded item(int number, RandomGenerator random) {
        return items.get(number < size() ? number : random.nextInt(size()));
    }

    @Override
    public Embedded query(RandomGenerator random) {
        return queries.get(random.nextInt(queries.size()));
    }
}
