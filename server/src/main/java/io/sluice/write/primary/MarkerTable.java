package io.sluice.write.primary;

import io.sluice.binary.Formats;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.RandomAccessInput;
import org.jspecify.annotations.Nullable;

/** One immutable file of markers, searched where it lies. Only the checksums of its blocks take heap. */
final class MarkerTable {

    private final RandomAccessInput file;
    private final int count;
    private final long slots;

    MarkerTable(RandomAccessInput file) throws IOException {
        Formats.requireReadable(file.readByte(0), "file of delete markers");
        this.file = file;
        this.count = file.readInt(file.length() - Integer.BYTES);
        this.slots = file.length() - Integer.BYTES - (long) count * Long.BYTES;
    }

    /** Writes the markers of all the sources, each of which is in order, as one table. Of two with one name, the later stays. */
    static void write(List<Iterator<Marker>> sources, long fromMillis, IndexOutput out) throws IOException {
        record Head(Marker marker, Iterator<Marker> rest) {}
        PriorityQueue<Head> heads = new PriorityQueue<>(Comparator.comparing(Head::marker, Marker.ORDER)
                .thenComparingLong(head -> -head.marker().revision().seqNo()));
        for (Iterator<Marker> source : sources) {
            if (source.hasNext()) heads.add(new Head(source.next(), source));
        }
        out.writeByte((byte) Formats.written());
        LongStream.Builder slots = LongStream.builder();
        String last = null;
        for (Head head = heads.poll(); head != null; head = heads.poll()) {
            Marker marker = head.marker();
            if (!marker.name().equals(last) && marker.madeMillis() >= fromMillis) {
                slots.add((long) marker.name().hashCode() << Integer.SIZE | out.getFilePointer());
                byte[] bytes = marker.toBytes();
                out.writeBytes(bytes, bytes.length);
            }
            last = marker.name();
            if (head.rest().hasNext()) heads.add(new Head(head.rest().next(), head.rest()));
        }
        long[] written = slots.build().toArray();
        for (long slot : written) out.writeLong(slot);
        out.writeInt(written.length);
    }

    long bytes() {
        return file.length();
    }

    @Nullable
    Marker find(String name) throws IOException {
        for (int low = 0, high = count - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            int order = Integer.compare((int) (slot(middle) >> Integer.SIZE), name.hashCode());
            if (order == 0) {
                Marker marker = at(middle);
                order = marker.name().compareTo(name);
                if (order == 0) return marker;
            }
            if (order < 0) low = middle + 1;
            else high = middle - 1;
        }
        return null;
    }

    Iterator<Marker> inOrder() {
        return IntStream.range(0, count)
                .mapToObj(place -> {
                    try {
                        return at(place);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                })
                .iterator();
    }

    private Marker at(int place) throws IOException {
        int start = (int) slot(place);
        byte[] bytes = new byte[(int) (place + 1 < count ? slot(place + 1) : slots) - start];
        file.readBytes(start, bytes, 0, bytes.length);
        return Marker.parse(bytes);
    }

    private long slot(int place) throws IOException {
        return file.readLong(slots + (long) place * Long.BYTES);
    }
}
