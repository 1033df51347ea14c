package io.sluice.index.codec.stored;

import io.sluice.json.JsonMembers;
import io.sluice.source.MemberChoice;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.jspecify.annotations.Nullable;

/**
 * A source whose long top-level texts are stored apart. Its <i>outline</i> is the same JSON with those texts empty, and is all that a
 * page of hits needs unless it shows one of them.
 */
final class SplitSource extends LazyBytes {
    static final int MOST_CUTS = 16;

    /** Titles are shorter, and so is what a second value would cost more to store than to unpack. */
    private static final int LEAST_BYTES_OF_A_TEXT = 320;

    /** The member's name and the gap are placed in the outline. */
    record Cut(int nameStart, int nameEnd, int gap, int length) {
        static Cut readFrom(DataInput in) throws IOException {
            int nameStart = in.readVInt();
            int nameEnd = nameStart + in.readVInt();
            return new Cut(nameStart, nameEnd, nameEnd + in.readVInt(), in.readVInt());
        }

        void writeTo(DataOutput out) throws IOException {
            out.writeVInt(nameStart);
            out.writeVInt(nameEnd - nameStart);
            out.writeVInt(gap - nameEnd);
            out.writeVInt(length);
        }
    }

    final List<Cut> cuts;
    final Value outline;
    final Value texts;

    SplitSource(List<Cut> cuts, Value outline, Value texts) {
        super(outline.length + texts.length);
        this.cuts = cuts;
        this.outline = outline;
        this.texts = texts;
    }

    /** Null if it has no long text. Both parts are plain. */
    static @Nullable SplitSource of(byte[] source) {
        if (source.length < LEAST_BYTES_OF_A_TEXT || source[0] != '{') return null;
        List<Cut> cuts = cutsOf(source);
        if (cuts.isEmpty()) return null;
        int cutBytes = 0;
        for (Cut cut : cuts) cutBytes += cut.length;
        var split =
                new SplitSource(cuts, Value.plain(new byte[source.length - cutBytes]), Value.plain(new byte[cutBytes]));
        split.forEachStretch(
                (part, start, startInSource, length) -> System.arraycopy(source, startInSource, part, start, length));
        return split;
    }

    private static List<Cut> cutsOf(byte[] source) {
        try {
            List<Cut> cuts = new ArrayList<>(1);
            int cutBytes = 0;
            for (JsonMembers member = new JsonMembers(source, 0); cuts.size() < MOST_CUTS && member.next(); ) {
                if (source.length - member.valueStart() < LEAST_BYTES_OF_A_TEXT) break;
                int length = member.valueEnd() - member.valueStart() - 2;
                if (length < LEAST_BYTES_OF_A_TEXT || source[member.valueStart()] != '"' || member.nameHasEscapes())
                    continue;
                cuts.add(new Cut(
                        member.nameStart() - cutBytes,
                        member.nameEnd() - cutBytes,
                        member.valueStart() + 1 - cutBytes,
                        length));
                cutBytes += length;
            }
            return cuts;
        } catch (IndexOutOfBoundsException _) {
            // Bytes that are no JSON stay whole. A failure here would close the shard's writer.
            return List.of();
        }
    }

    static boolean wantsAny(MemberChoice members, List<Cut> cuts, Value outline) {
        for (Cut cut : cuts) {
            if (members.wants(outline.bytes(), cut.nameStart, cut.nameEnd)) return true;
        }
        return false;
    }

    @Override
    byte[] make() {
        byte[] source = new byte[length];
        forEachStretch(
                (part, start, startInSource, count) -> System.arraycopy(part, start, source, startInSource, count));
        return source;
    }

    private interface Stretches {
        void take(byte[] part, int start, int startInSource, int length);
    }

    private void forEachStretch(Stretches each) {
        int inOutline = 0;
        int inTexts = 0;
        for (Cut cut : cuts) {
            each.take(outline.bytes(), inOutline, inOutline + inTexts, cut.gap - inOutline);
            inOutline = cut.gap;
            each.take(texts.bytes(), inTexts, inOutline + inTexts, cut.length);
            inTexts += cut.length;
        }
        each.take(outline.bytes(), inOutline, inOutline + inTexts, outline.length - inOutline);
    }
}
