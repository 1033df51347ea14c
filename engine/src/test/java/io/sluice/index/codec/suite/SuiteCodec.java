package io.sluice.index.codec.suite;

import io.sluice.index.codec.SluiceCodec;
import io.sluice.index.codec.checked.ResidentMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.codecs.CompoundDirectory;
import org.apache.lucene.codecs.CompoundFormat;
import org.apache.lucene.codecs.FilterCodec;
import org.apache.lucene.codecs.StoredFieldsFormat;
import org.apache.lucene.codecs.StoredFieldsReader;
import org.apache.lucene.codecs.StoredFieldsWriter;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.StoredFieldVisitor;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.util.BytesRef;

/** Our codec for Lucene's suites. They store texts and numbers where we store only bytes, so each value gets a letter for its type. */
public final class SuiteCodec extends FilterCodec {
    public SuiteCodec() {
        super("SluiceInSuites", new SluiceCodec());
    }

    /** Parts become resident while they are read, so that both ways of reading are tried, and the turn from one to the other. */
    @Override
    public CompoundFormat compoundFormat() {
        CompoundFormat ours = delegate.compoundFormat();
        return new CompoundFormat() {
            @Override
            public CompoundDirectory getCompoundReader(Directory directory, SegmentInfo segment) throws IOException {
                return ours.getCompoundReader(new WithResidentMemory(directory), segment);
            }

            @Override
            public void write(Directory directory, SegmentInfo segment, IOContext context) throws IOException {
                ours.write(directory, segment, context);
            }
        };
    }

    private static final class WithResidentMemory extends FilterDirectory implements ResidentMemory.Source {
        private final AtomicInteger reads = new AtomicInteger();

        WithResidentMemory(Directory plain) {
            super(plain);
        }

        @Override
        public ResidentMemory residentMemory() {
            return new ResidentMemory(64 << 20, Runnable::run, _ -> reads.incrementAndGet() % 20 == 0);
        }
    }

    @Override
    public StoredFieldsFormat storedFieldsFormat() {
        StoredFieldsFormat ours = delegate.storedFieldsFormat();
        return new StoredFieldsFormat() {
            @Override
            public StoredFieldsReader fieldsReader(
                    Directory directory, SegmentInfo segment, FieldInfos fields, IOContext context) throws IOException {
                return new TypedReader(ours.fieldsReader(directory, segment, fields, context));
            }

            @Override
            public StoredFieldsWriter fieldsWriter(Directory directory, SegmentInfo segment, IOContext context)
                    throws IOException {
                return new TypedWriter(ours.fieldsWriter(directory, segment, context));
            }
        };
    }

    private static final class TypedWriter extends StoredFieldsWriter {
        private final StoredFieldsWriter ours;

        TypedWriter(StoredFieldsWriter ours) {
            this.ours = ours;
        }

        private void write(FieldInfo field, char type, BytesRef value) throws IOException {
            ByteBuffer typed =
                    ByteBuffer.allocate(1 + value.length).put((byte) type).put(value.bytes, value.offset, value.length);
            ours.writeField(field, new BytesRef(typed.array()));
        }

        @Override
        public void writeField(FieldInfo field, BytesRef value) throws IOException {
            write(field, 'b', value);
        }

        @Override
        public void writeField(FieldInfo field, String value) throws IOException {
            write(field, 's', new BytesRef(value));
        }

        @Override
        public void writeField(FieldInfo field, int value) throws IOException {
            write(field, 'i', new BytesRef(Integer.toString(value)));
        }

        @Override
        public void writeField(FieldInfo field, long value) throws IOException {
            write(field, 'l', new BytesRef(Long.toString(value)));
        }

        @Override
        public void writeField(FieldInfo field, float value) throws IOException {
            write(field, 'f', new BytesRef(Float.toString(value)));
        }

        @Override
        public void writeField(FieldInfo field, double value) throws IOException {
            write(field, 'd', new BytesRef(Double.toString(value)));
        }

        @Override
        public void startDocument() throws IOException {
            ours.startDocument();
        }

        @Override
        public void finishDocument() throws IOException {
            ours.finishDocument();
        }

        @Override
        public void finish(int docs) throws IOException {
            ours.finish(docs);
        }

        @Override
        public long ramBytesUsed() {
            return ours.ramBytesUsed();
        }

        @Override
        public void close() throws IOException {
            ours.close();
        }
    }

    private static final class TypedReader extends StoredFieldsReader {
        private final StoredFieldsReader ours;

        TypedReader(StoredFieldsReader ours) {
            this.ours = ours;
        }

        @Override
        public void document(int doc, StoredFieldVisitor visitor) throws IOException {
            ours.document(doc, new StoredFieldVisitor() {
                @Override
                public Status needsField(FieldInfo field) throws IOException {
                    return visitor.needsField(field);
                }

                @Override
                public void binaryField(FieldInfo field, byte[] typed) throws IOException {
                    String text = new String(typed, 1, typed.length - 1, StandardCharsets.UTF_8);
                    switch (typed[0]) {
                        case 's' -> visitor.stringField(field, text);
                        case 'i' -> visitor.intField(field, Integer.parseInt(text));
                        case 'l' -> visitor.longField(field, Long.parseLong(text));
                        case 'f' -> visitor.floatField(field, Float.parseFloat(text));
                        case 'd' -> visitor.doubleField(field, Double.parseDouble(text));
                        default -> visitor.binaryField(field, Arrays.copyOfRange(typed, 1, typed.length));
                    }
                }
            });
        }

        @Override
        public void prefetch(int doc) throws IOException {
            ours.prefetch(doc);
        }

        @Override
        public StoredFieldsReader clone() {
            return new TypedReader(ours.clone());
        }

        @Override
        public StoredFieldsReader getMergeInstance() throws IOException {
            return new TypedReader(ours.getMergeInstance());
        }

        @Override
        public void checkIntegrity() throws IOException {
            ours.checkIntegrity();
        }

        @Override
        public void close() throws IOException {
            ours.close();
        }
    }
}
