package io.sluice.index.codec.stored;

import io.sluice.index.codec.checked.NotedBlocks;
import io.sluice.index.document.SourceVisitor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.codecs.StoredFieldsReader;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.StoredFieldDataInput;
import org.apache.lucene.index.StoredFieldVisitor;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.DataAccessHint;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FileTypeHint;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.IOUtils;
import org.apache.lucene.util.LongValues;
import org.apache.lucene.util.packed.DirectReader;
import org.apache.lucene.util.packed.DirectWriter;
import org.jspecify.annotations.Nullable;

/** Reads one segment's stored fields. Each thread has a clone of its own. */
final class PackedFieldsReader extends StoredFieldsReader {
    /** What the clones share. A part from release 0.2.0 has no checksums. */
    private record Trailer(
            @Nullable Checksums checksums,
            FieldInfos fields,
            int docs,
            long offsetsStart,
            long offsetsLength,
            @Nullable Dictionary dictionary) {}

    private record Head(Packing packing, int storedLength, int length) {
        static Head read(int tag, DataInput heads) throws IOException {
            Packing packing = Packing.of(tag);
            int stored = heads.readVInt();
            return new Head(packing, stored, packing == Packing.PLAIN ? stored : heads.readVInt());
        }
    }

    private final IndexInput in;
    private final Trailer trailer;
    private final boolean original;
    private @Nullable LongValues starts;

    private PackedFieldsReader(IndexInput in, Trailer trailer, boolean original) {
        this.in = in;
        this.trailer = trailer;
        this.original = original;
    }

    static PackedFieldsReader open(Directory directory, SegmentInfo segment, FieldInfos fields, IOContext context)
            throws IOException {
        IndexInput in = directory.openInput(
                PackedFieldsFormat.fileOf(segment), context.withHints(FileTypeHint.DATA, DataAccessHint.RANDOM));
        try {
            int version = CodecUtil.checkIndexHeader(
                    in,
                    PackedFieldsFormat.NAME,
                    PackedFieldsFormat.UNCHECKED_VERSION,
                    PackedFieldsFormat.VERSION,
                    segment.getId(),
                    "");
            boolean checked = version > PackedFieldsFormat.UNCHECKED_VERSION;
            if (!checked) in = NotedBlocks.openPart(in, segment.getId(), PackedFieldsFormat.fileOf(segment));
            CodecUtil.retrieveChecksum(in);
            long end = in.length() - CodecUtil.footerLength() - Long.BYTES;
            in.seek(end);
            long trailerStart = in.readLong();
            // These numbers have no checksum, and a wrong one must not decide how much is allocated or read.
            if (trailerStart < 0 || trailerStart > end) throw damaged("the trailer", in);
            in.seek(trailerStart);
            long offsetsStart = in.readVLong();
            int length = in.readVInt();
            if (length != end - in.getFilePointer() - (checked ? Integer.BYTES : 0)
                    || offsetsStart < 0
                    || offsetsStart > trailerStart) throw damaged("the trailer", in);
            Checksums checksums = checked ? Checksums.of(segment) : null;
            byte[] bytes = readValue(in, length, checksums);
            Dictionary dictionary = bytes.length == 0 ? DictionaryFiles.open(segment) : Dictionary.of(bytes);
            return new PackedFieldsReader(
                    in,
                    new Trailer(
                            checksums, fields, segment.maxDoc(), offsetsStart, trailerStart - offsetsStart, dictionary),
                    true);
        } catch (IOException | RuntimeException e) {
            IOUtils.closeWhileHandlingException(in);
            throw e;
        }
    }

    @Override
    public void document(int doc, StoredFieldVisitor visitor) throws IOException {
        long start = startOf(doc);
        if (start < 0 || start >= trailer.offsetsStart) throw damaged("a document's offset", in);
        in.seek(start);
        if (trailer.checksums != null) {
            ByteArrayDataInput heads = readHeads(doc, trailer.checksums);
            while (!heads.eof()) {
                if (!visitValue(heads, visitor)) return;
            }
        } else {
            for (int left = in.readVInt(); left > 0; left--) {
                if (!visitValue(in, visitor)) return;
            }
        }
    }

    private ByteArrayDataInput readHeads(int doc, Checksums checksums) throws IOException {
        int length = in.readVInt();
        if (length < 0 || length > PackedFieldsFormat.MAX_HEADS_BYTES) throw damaged("a document's start", in);
        byte[] heads = readBytes(in, length);
        if (in.readInt() != checksums.ofHeads(doc, heads)) throw damaged("a document's start", in);
        return new ByteArrayDataInput(heads);
    }

    /** Says whether the visitor wants more. */
    private boolean visitValue(DataInput heads, StoredFieldVisitor visitor) throws IOException {
        int tag = heads.readVInt();
        FieldInfo field = trailer.fields.fieldInfo(tag >>> Packing.BITS);
        StoredFieldVisitor.Status need = visitor.needsField(field);
        if (need == StoredFieldVisitor.Status.STOP) return false;
        if (Packing.of(tag) != Packing.SPLIT) {
            Head head = Head.read(tag, heads);
            if (need == StoredFieldVisitor.Status.YES) show(field, read(head), visitor);
            else skip(head);
            return true;
        }
        List<SplitSource.Cut> cuts = new ArrayList<>(1);
        for (int left = heads.readVInt(); left > 0; left--) cuts.add(SplitSource.Cut.readFrom(heads));
        Head first = Head.read(heads.readVInt(), heads);
        Head texts = Head.read(heads.readVInt(), heads);
        if (need == StoredFieldVisitor.Status.NO) {
            skip(first);
            skip(texts);
            return true;
        }
        Value outline = read(first);
        boolean suffices = visitor instanceof SourceVisitor own && !SplitSource.wantsAny(own.members(), cuts, outline);
        if (suffices) skip(texts);
        show(field, suffices ? outline : new SplitSource(cuts, outline, read(texts)), visitor);
        return true;
    }

    private Value read(Head head) throws IOException {
        return new Value(
                head.packing, readValue(in, head.storedLength, trailer.checksums), head.length, trailer.dictionary);
    }

    private void skip(Head head) throws IOException {
        in.skipBytes(trailer.checksums != null ? head.storedLength + Integer.BYTES : head.storedLength);
    }

    /** Lucene would copy a stream for a visitor that takes an array. */
    private static void show(FieldInfo field, LazyBytes value, StoredFieldVisitor visitor) throws IOException {
        if (visitor instanceof SourceVisitor) visitor.binaryField(field, value.bytes());
        else visitor.binaryField(field, new StoredFieldDataInput(value, value.length));
    }

    private static byte[] readValue(IndexInput in, int length, @Nullable Checksums checksums) throws IOException {
        long start = in.getFilePointer();
        byte[] bytes = readBytes(in, length);
        if (checksums != null && in.readInt() != checksums.ofValue(start, bytes)) throw damaged("a stored value", in);
        return bytes;
    }

    private static CorruptIndexException damaged(String what, IndexInput in) {
        return new CorruptIndexException(what + " is damaged", in);
    }

    /** Lucene asks the kernel ever more seldom while it finds the pages in memory. */
    @Override
    public void prefetch(int doc) throws IOException {
        long start = startOf(doc);
        in.prefetch(start, (doc + 1 < trailer.docs ? startOf(doc + 1) : trailer.offsetsStart) - start);
    }

    private long startOf(int doc) throws IOException {
        if (starts == null)
            starts = DirectReader.getInstance(
                    in.randomAccessSlice(trailer.offsetsStart, trailer.offsetsLength),
                    DirectWriter.bitsRequired(trailer.offsetsStart));
        try {
            return starts.get(doc);
        } catch (RuntimeException e) {
            // DirectReader wraps what its input throws.
            if (e.getCause() instanceof IOException cause) throw cause;
            throw e;
        }
    }

    private static byte[] readBytes(IndexInput in, int length) throws IOException {
        byte[] bytes = new byte[length];
        in.readBytes(bytes, 0, length);
        return bytes;
    }

    @Override
    public StoredFieldsReader clone() {
        return new PackedFieldsReader(in.clone(), trailer, false);
    }

    @Override
    public StoredFieldsReader getMergeInstance() {
        return clone();
    }

    @Override
    public void checkIntegrity() throws IOException {
        CodecUtil.checksumEntireFile(in);
    }

    @Override
    public void close() throws IOException {
        if (original) in.close();
    }
}
