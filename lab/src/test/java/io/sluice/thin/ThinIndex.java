package io.sluice.thin;

import io.sluice.bench.traffic.Part;
import io.sluice.bench.traffic.UpdateStream;
import io.sluice.bench.traffic.Write;
import io.sluice.index.codec.SluiceCodec;
import io.sluice.index.document.MetadataFields;
import io.sluice.index.folder.SegmentFiles;
import io.sluice.mapping.analysis.Analyzers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.IOUtils;

/** Writes the segments that a shard of whole listings would have after years of updates, each in one flush. */
final class ThinIndex {
    /** The id of all the outdated editions, which whoever opens the index deletes. */
    static final String OUTDATED = "outdated";

    /** With its outdated editions, that many whole listings fill the largest segment that merges make. */
    private static final int MAX_SEGMENT_LISTINGS = 1_650_000;

    private static final int MIN_SEGMENT_LISTINGS = 200;
    private static final int TIER_FACTOR = 8;
    private static final int SEGMENTS_PER_TIER = 5;
    private static final int LISTINGS_PER_OUTDATED = 9;

    private ThinIndex() {}

    /** The folder appears when it is complete. */
    static void build(ThinListings listings, Path folder) throws IOException {
        Path building = folder.resolveSibling(folder.getFileName() + ".building");
        IOUtils.rm(building);
        Files.createDirectories(building);
        IntStream.Builder loaded = IntStream.builder();
        new UpdateStream(listings.market, new Part(0, 1), 1, 1)
                .load(1_000)
                .forEachRemaining(bulk -> bulk.forEach(write -> loaded.add(write.item())));
        int[] items = loaded.build().toArray();
        List<Integer> starts = segmentStarts(items.length);
        IntStream.range(0, starts.size() - 1).parallel().forEach(number -> {
            try {
                write(
                        listings,
                        Arrays.copyOfRange(items, starts.get(number), starts.get(number + 1)),
                        number,
                        building);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        Files.move(building, folder);
    }

    /** The largest come first, and the end comes last. */
    private static List<Integer> segmentStarts(int listings) {
        List<Integer> starts = new ArrayList<>(List.of(listings));
        int largest = Math.min(MAX_SEGMENT_LISTINGS, listings / SEGMENTS_PER_TIER);
        List<Integer> tiers = IntStream.iterate(
                        largest / TIER_FACTOR, size -> size >= MIN_SEGMENT_LISTINGS, size -> size / TIER_FACTOR)
                .boxed()
                .toList();
        for (int size : tiers.reversed()) {
            for (int i = 0; i < SEGMENTS_PER_TIER; i++) starts.addFirst(starts.getFirst() - size);
        }
        for (int left = Math.ceilDiv(starts.getFirst(), largest); left > 0; left--)
            starts.addFirst(starts.getFirst() - starts.getFirst() / left);
        return starts;
    }

    private static void write(ThinListings listings, int[] items, int number, Path folder) throws IOException {
        long[] inOrder = Arrays.stream(items)
                .mapToLong(item -> (long) listings.routing(item).hashCode() << Integer.SIZE | item)
                .sorted()
                .toArray();
        IndexWriterConfig config = new IndexWriterConfig(Analyzers.KEYWORD)
                .setCodec(new SluiceCodec())
                .setIndexSort(MetadataFields.ORDER)
                .setParentField(MetadataFields.PARENT)
                .setMergePolicy(NoMergePolicy.INSTANCE)
                .setRAMBufferSizeMB(1_900);
        Path own = folder.resolve("segment-" + number);
        SplittableRandom random = new SplittableRandom(number);
        try (Directory directory = FSDirectory.open(own);
                IndexWriter writer = new IndexWriter(directory, config)) {
            for (long entry : inOrder) {
                int item = (int) entry;
                add(listings, Integer.toString(item), new Write(item, Write.LOADED), writer);
                if (random.nextInt(LISTINGS_PER_OUTDATED) == 0)
                    add(listings, OUTDATED, Write.of(item, 0, 1, Write.Kind.WHOLE), writer);
            }
            if (writer.numRamDocs() != writer.getDocStats().maxDoc)
                throw new IllegalStateException("a segment did not fit one flush");
        }
        String name = "_" + Integer.toString(number, Character.MAX_RADIX);
        Files.move(own.resolve("_0" + SegmentFiles.DATA), folder.resolve(name + SegmentFiles.DATA));
        IOUtils.rm(own);
    }

    private static void add(ThinListings listings, String id, Write write, IndexWriter writer) throws IOException {
        writer.addDocument(MetadataFields.withMetadata(listings.header(id, write.item(), 0), listings.fields(write)));
    }
}
