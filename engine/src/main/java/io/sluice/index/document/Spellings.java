package io.sluice.index.document;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import io.sluice.vector.format.SegmentVectors;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A source without the numbers of its vectors, which the segment has anyway, and the notes that give it back byte for byte. A vector's
 * array is left empty, so the rest is still JSON that an amendment can edit. Its note's field says which array that is.
 */
record Spellings(byte[] source, byte[] notes) {
    /** A number's note is its decimal places, and above those how many bytes of a comma and a space follow it. */
    private static final int PLACES_BITS = 5;

    /** In the stead of places: so many bytes follow as they are, and they may stand for a number. */
    private static final int TEXT_OF_A_NUMBER = 30;

    private static final int OTHER_TEXT = 31;
    private static final byte[] SEPARATOR = {',', ' '};

    /** @param back how many documents before the root its own is */
    private record Placed(SourceVector vector, int back) {}

    /**
     * @param skipped how many other arrays open since the last vector. An edit of {@code [5]} to {@code 6} leaves it too high
     * @param numbers how they were spelled
     */
    private record Note(int skipped, int back, String field, byte[] numbers) {
        static Note readFrom(Decoder in) {
            return new Note(in.count(), in.count(), in.string(), in.bytes());
        }

        void writeTo(Encoder out) {
            out.number(skipped).number(back).string(field).bytes(numbers);
        }
    }

    /** Null if the documents, of which the root is last, have no vector. */
    static @Nullable Spellings of(byte[] source, List<? extends IndexableField> fields) {
        List<Placed> vectors = new ArrayList<>(0);
        int back = 0;
        for (int i = fields.size() - 1; i >= 0; i--) {
            if (fields.get(i) instanceof SourceVector vector) vectors.add(new Placed(vector, back));
            else if (fields.get(i).name().equals(MetadataFields.NESTED_PATH)) back++;
        }
        if (vectors.isEmpty()) return null;
        vectors.sort(Comparator.comparingInt(placed -> placed.vector().start));
        BytesRefBuilder rest = new BytesRefBuilder();
        Encoder notes = new Encoder();
        int copied = 0;
        for (Placed placed : vectors) {
            int start = placed.vector().start;
            int skipped = arraysBetween(source, copied, start);
            rest.append(source, copied, start + 1 - copied);
            BytesRefBuilder note = new BytesRefBuilder();
            copied = describe(source, start + 1, placed.vector().vectorValue(), note);
            new Note(skipped, placed.back(), placed.vector().name(), note.toBytesRef().bytes).writeTo(notes);
        }
        rest.append(source, copied, source.length - copied);
        return new Spellings(rest.toBytesRef().bytes, notes.toBytes());
    }

    private static int arraysBetween(byte[] json, int from, int to) {
        int count = 0;
        for (int at = nextArray(json, from); at < to; at = nextArray(json, at + 1)) count++;
        return count;
    }

    /** The length of the text if there is none. */
    private static int nextArray(byte[] json, int from) {
        boolean quoted = false;
        for (int at = from; at < json.length; at++) {
            if (json[at] == '\\') at++;
            else if (json[at] == '"') quoted = !quoted;
            else if (json[at] == '[' && !quoted) return at;
        }
        return json.length;
    }

    /** Returns the place of the closing bracket. */
    private static int describe(byte[] source, int from, float[] vector, BytesRefBuilder note) {
        byte[] spelled = new byte[Decimals.MOST_BYTES];
        note.grow(vector.length);
        int at = from;
        for (int next = 0; source[at] != ']'; ) {
            int end = at;
            int point = -1;
            if (isBetweenNumbers(source[at])) {
                while (end - at < Byte.MAX_VALUE && isBetweenNumbers(source[end])) end++;
                at = quote(OTHER_TEXT, source, at, end, note);
                continue;
            }
            for (; !isBetweenNumbers(source[end]) && source[end] != ']'; end++) {
                if (source[end] == '.') point = end;
            }
            int places = point < 0 ? 0 : end - point - 1;
            // A number in quotes may have spaces, and then passes for several.
            int start = places > Decimals.MOST_PLACES || next >= vector.length
                    ? -1
                    : Decimals.spell(vector[next], places, spelled);
            next++;
            if (start < 0 || !Arrays.equals(spelled, start, spelled.length, source, at, end)) {
                at = quote(
                        TEXT_OF_A_NUMBER,
                        source,
                        at,
                        Math.min(end + separatorAt(source, end), at + Byte.MAX_VALUE),
                        note);
                continue;
            }
            at = end + separatorAt(source, end);
            note.append((byte) (places | ((at - end) << PLACES_BITS)));
        }
        return at;
    }

    private static boolean isBetweenNumbers(byte character) {
        return character == ',' || character <= ' ';
    }

    private static int separatorAt(byte[] source, int at) {
        return source[at] != ',' ? 0 : source[at + 1] == ' ' ? 2 : 1;
    }

    private static int quote(int kind, byte[] source, int from, int to, BytesRefBuilder note) {
        note.append((byte) kind);
        note.append((byte) (to - from));
        note.append(source, from, to - from);
        return to;
    }

    private List<Note> readNotes() {
        List<Note> all = new ArrayList<>(2);
        for (Decoder in = new Decoder(notes); in.remaining() > 0; ) all.add(Note.readFrom(in));
        return all;
    }

    private List<Integer> emptyArraysOf(List<Note> vectors) {
        Set<String> fields = HashSet.newHashSet(2);
        for (Note note : vectors) fields.add(note.field);
        return EmptyArrays.of(fields, source);
    }

    /** The notes, with the counts of arrays that fit the source as edits have left it. Release 0.4.0 goes by those alone. */
    byte[] recountedNotes() {
        List<Note> vectors = readNotes();
        List<Integer> places = emptyArraysOf(vectors);
        if (places.size() != vectors.size()) return notes;
        Encoder recounted = new Encoder();
        for (int i = 0; i < places.size(); i++) {
            Note note = vectors.get(i);
            int skipped = arraysBetween(source, i == 0 ? 0 : places.get(i - 1) + 1, places.get(i));
            new Note(skipped, note.back, note.field, note.numbers).writeTo(recounted);
        }
        return recounted.toBytes();
    }

    /** The source as it was given, of the document with that id. */
    byte[] whole(String id, LeafReader segment, int root) throws IOException {
        List<Note> all = readNotes();
        List<Integer> places = emptyArraysOf(all);
        BytesRefBuilder whole = new BytesRefBuilder();
        int copied = 0;
        for (int i = 0; i < all.size(); i++) {
            Note note = all.get(i);
            // Only a lenient replay lets in an array that was empty to begin with, which the count then tells apart.
            int start = places.size() == all.size() ? places.get(i) : countedPlaceOf(note, copied);
            SegmentVectors vectors = SegmentVectors.of(segment, note.field);
            float[] vector = vectors == null ? null : vectors.vectorOf(root - note.back);
            if (vector == null || Collections.binarySearch(places, start) < 0)
                throw new CorruptIndexException(
                        "the vector [" + note.field + "] cannot be put back in the source of the document [" + id + "]",
                        segment.toString());
            whole.append(source, copied, start + 1 - copied);
            copied = start + 1;
            spell(vector, note.numbers, whole);
        }
        whole.append(source, copied, source.length - copied);
        return whole.toBytesRef().bytes;
    }

    private int countedPlaceOf(Note note, int from) {
        int start = nextArray(source, from);
        for (int left = note.skipped; left > 0; left--) start = nextArray(source, start + 1);
        return start;
    }

    private static void spell(float[] vector, byte[] note, BytesRefBuilder out) {
        byte[] spelled = new byte[Decimals.MOST_BYTES];
        out.grow(out.length() + vector.length * Decimals.MOST_BYTES / 2);
        for (int at = 0, next = 0; at < note.length; ) {
            int kind = note[at++];
            if (kind == TEXT_OF_A_NUMBER || kind == OTHER_TEXT) {
                out.append(note, at + 1, note[at]);
                at += 1 + note[at];
                if (kind == TEXT_OF_A_NUMBER) next++;
            } else {
                int start = Decimals.spell(vector[next++], kind & ((1 << PLACES_BITS) - 1), spelled);
                out.append(spelled, start, spelled.length - start);
                for (int i = 0; i < kind >> PLACES_BITS; i++) out.append(SEPARATOR[i]);
            }
        }
    }
}
