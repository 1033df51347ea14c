package io.sluice.index.codec.stored;

import io.sluice.index.document.MetadataFields;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.codecs.StoredFieldsWriter;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.StoredFieldDataInput;
import org.apache.lucene.store.ByteArrayDataOutput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import org.apache.lucene.util.packed.DirectWriter;
import org.apache.lucene.util.packed.PackedInts;
import org.apache.lucene.util.packed.PackedLongValues;
import org.jspecify.annotations.Nullable;

/** Unless it is given a dictionary, it holds a segment's first documents back until it knows whether there are enough for one. */
final class PackedFieldsWriter extends StoredFieldsWriter {
    /** What a held value takes on the heap beside its bytes. */
    private static final int BYTES_A_VALUE = 100;

    /** Those of a split source: four numbers for each cut, and eight more. */
    private static final int MAX_BYTES_OF_A_FIELDS_HEADS = 5 * (4 * SplitSource.MOST_CUTS + 8);

    private record Field(FieldInfo info, LazyBytes value) {}

    private final IndexOutput out;
    private final Checksums checksums;
    private final PackingPolicy policy;
    private final boolean sharesDictionary;
    private final PackedLongValues.Builder starts = PackedLongValues.monotonicBuilder(PackedInts.COMPACT);
    private final List<List<Field>> held = new ArrayList<>();
    private long heldBytes;
    private byte[] room = {};
    private List<Field> document = new ArrayList<>();
    private @Nullable ValuePacker packer;

    /** @param shared a dictionary that the segment names, and so need not hold */
    PackedFieldsWriter(IndexOutput out, SegmentInfo segment, PackingPolicy policy, @Nullable Dictionary shared)
            throws IOException {
        this.sharesDictionary = shared != null;
        if (shared != null) packer = new ValuePacker(shared, policy.leastBytes());
        this.out = out;
        this.checksums = Checksums.of(segment);
        this.policy = policy;
        try {
            CodecUtil.writeIndexHeader(out, PackedFieldsFormat.NAME, PackedFieldsFormat.VERSION, segment.getId(), "");
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(out);
            throw e;
        }
    }

    @Override
    public void startDocument() {
        document = new ArrayList<>(2);
    }

    @Override
    public void writeField(FieldInfo field, BytesRef value) {
        add(field, Value.plain(ArrayUtil.copyOfSubArray(value.bytes, value.offset, value.offset + value.length)));
    }

    @Override
    public void writeField(FieldInfo field, StoredFieldDataInput value) throws IOException {
        if (value.in() instanceof LazyBytes stored) add(field, stored);
        else super.writeField(field, value);
    }

    private void add(FieldInfo field, LazyBytes value) {
        document.add(new Field(field, value));
    }

    @Override
    public void finishDocument() throws IOException {
        if (packer != null) {
            write(document, packer);
            return;
        }
        held.add(document);
        heldBytes += BYTES_A_VALUE;
        for (Field field : document) heldBytes += field.value.length;
        if (heldBytes >= PackingPolicy.BYTES_TO_TRAIN_A_DICTIONARY) release(policy.dictionary(this::samples));
    }

    private List<byte[]> samples() {
        int least = policy.leastBytes();
        return held.stream()
                .flatMap(List::stream)
                .filter(field -> field.value.length >= least)
                .map(field -> field.value.bytes())
                .toList();
    }

    private ValuePacker release(@Nullable Dictionary dictionary) throws IOException {
        ValuePacker chosen = new ValuePacker(dictionary, policy.leastBytes());
        packer = chosen;
        for (List<Field> fields : held) write(fields, chosen);
        held.clear();
        heldBytes = 0;
        return chosen;
    }

    private void write(List<Field> fields, ValuePacker chosen) throws IOException {
        List<Value> values = new ArrayList<>(fields.size());
        room = ArrayUtil.growNoCopy(room, fields.size() * MAX_BYTES_OF_A_FIELDS_HEADS);
        ByteArrayDataOutput described = new ByteArrayDataOutput(room);
        for (Field field : fields) {
            int tag = field.info.number << Packing.BITS;
            LazyBytes packed = field.value instanceof Value value && !field.info.name.equals(MetadataFields.SOURCE)
                    ? chosen.pack(value)
                    : chosen.packSource(field.value);
            switch (packed) {
                case Value value -> values.add(describe(tag, value, described));
                case SplitSource split -> {
                    described.writeVInt(tag | Packing.SPLIT.ordinal());
                    described.writeVInt(split.cuts.size());
                    for (SplitSource.Cut cut : split.cuts) cut.writeTo(described);
                    values.add(describe(0, split.outline, described));
                    values.add(describe(0, split.texts, described));
                }
            }
        }
        byte[] heads = ArrayUtil.copyOfSubArray(room, 0, described.getPosition());
        if (heads.length > PackedFieldsFormat.MAX_HEADS_BYTES)
            throw new IllegalStateException("a document has " + fields.size() + " stored values");
        int doc = Math.toIntExact(starts.size());
        starts.add(out.getFilePointer());
        out.writeVInt(heads.length);
        out.writeBytes(heads, heads.length);
        out.writeInt(checksums.ofHeads(doc, heads));
        for (Value value : values) writeChecked(value.stored);
    }

    private static Value describe(int tag, Value value, DataOutput heads) throws IOException {
        heads.writeVInt(tag | value.packing.ordinal());
        heads.writeVInt(value.stored.length);
        if (value.packing != Packing.PLAIN) heads.writeVInt(value.length);
        return value;
    }

    private void writeChecked(byte[] bytes) throws IOException {
        int checksum = checksums.ofValue(out.getFilePointer(), bytes);
        out.writeBytes(bytes, bytes.length);
        out.writeInt(checksum);
    }

    @Override
    public void finish(int docs) throws IOException {
        ValuePacker chosen = packer != null ? packer : release(null);
        if (starts.size() != docs) throw new IllegalStateException(starts.size() + " documents, not " + docs);
        long offsetsStart = out.getFilePointer();
        DirectWriter offsets = DirectWriter.getInstance(out, docs, DirectWriter.bitsRequired(offsetsStart));
        for (var each = starts.build().iterator(); each.hasNext(); ) offsets.add(each.next());
        offsets.finish();
        long trailerStart = out.getFilePointer();
        out.writeVLong(offsetsStart);
        byte[] dictionary = chosen.dictionary == null || sharesDictionary ? new byte[0] : chosen.dictionary.bytes;
        out.writeVInt(dictionary.length);
        writeChecked(dictionary);
        out.writeLong(trailerStart);
        CodecUtil.writeFooter(out);
        if (chosen.dictionary != null) policy.onPackedWithDictionary(chosen.packed());
    }

    @Override
    public long ramBytesUsed() {
        return heldBytes + starts.ramBytesUsed();
    }

    @Override
    public void close() throws IOException {
        if (packer != null) packer.close();
        out.close();
    }

    @Override
    public void writeField(FieldInfo field, String value) {
        throw notBinary(field);
    }

    @Override
    public void writeField(FieldInfo field, int value) {
        throw notBinary(field);
    }

    @Override
    public void writeField(FieldInfo field, long value) {
        throw notBinary(field);
    }

    @Override
    public void writeField(FieldInfo field, float value) {
        throw notBinary(field);
    }

    @Override
    public void writeField(FieldInfo field, double value) {
        throw notBinary(field);
    }

    private static IllegalArgumentException notBinary(FieldInfo field) {
        return new IllegalArgumentException("the stored field " + field.name + " is not binary");
    }
}
