package io.sluice.index.document;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Which documents of a segment are nested in which. A family is a run of documents: each nested object comes after those inside it,
 * and the root comes last. A <i>level</i> is the path of a nested object, or {@link #ROOT}. Any thread may call it. It holds no file,
 * so a call that may have to read is given the segment.
 */
public final class Families {
    public static final String ROOT = "";

    private final FixedBitSet roots;
    private final Map<String, FixedBitSet> levels = new ConcurrentHashMap<>(2);

    private Families(FixedBitSet roots) {
        this.roots = roots;
    }

    /** Null if the segment has no nested document. */
    public static @Nullable Families of(LeafReader segment) throws IOException {
        Terms paths = segment.terms(MetadataFields.NESTED_PATH);
        if (paths == null) return null;
        FixedBitSet roots = new FixedBitSet(segment.maxDoc());
        TermsEnum each = paths.iterator();
        while (each.next() != null) roots.or(each.postings(null, PostingsEnum.NONE));
        roots.flip(0, roots.length());
        return new Families(roots);
    }

    /** Deleted ones too. The bits must not be changed. */
    public FixedBitSet roots() {
        return roots;
    }

    /** The documents of a level, deleted ones too. The bits must not be changed. */
    public FixedBitSet at(String level, LeafReader segment) throws IOException {
        FixedBitSet known = level.isEmpty() ? roots : levels.get(level);
        if (known != null) return known;
        FixedBitSet bits = new FixedBitSet(roots.length());
        PostingsEnum docs = segment.postings(new Term(MetadataFields.NESTED_PATH, level), PostingsEnum.NONE);
        if (docs != null) bits.or(docs);
        levels.put(level, bits);
        return bits;
    }

    /** The level that a document is at. */
    public String levelOf(int doc, LeafReader segment) throws IOException {
        if (roots.get(doc)) return ROOT;
        for (Map.Entry<String, FixedBitSet> known : levels.entrySet()) {
            if (known.getValue().get(doc)) return known.getKey();
        }
        TermsEnum paths = segment.terms(MetadataFields.NESTED_PATH).iterator();
        while (paths.next() != null) {
            String path = paths.term().utf8ToString();
            if (at(path, segment).get(doc)) return path;
        }
        throw new IllegalStateException("document " + doc + " is at no level");
    }

    /** The document after the one before this at its level. From there on, all of a level inside that one are its own. */
    public static int startOf(int doc, FixedBitSet level) {
        return doc == 0 ? 0 : level.prevSetBit(doc - 1) + 1;
    }

    /** The documents of a root's objects, in their order, at the outermost level around a field. */
    public int[] childrenAround(String field, int root, LeafReader segment) throws IOException {
        for (int dot = field.indexOf('.'); dot > 0; dot = field.indexOf('.', dot + 1)) {
            String path = field.substring(0, dot);
            if (!levels.containsKey(path) && segment.docFreq(new Term(MetadataFields.NESTED_PATH, path)) == 0) continue;
            FixedBitSet level = at(path, segment);
            int start = startOf(root, roots);
            int[] children = new int[level.cardinality(start, root)];
            for (int i = 0; i < children.length; i++)
                children[i] = level.nextSetBit(i == 0 ? start : children[i - 1] + 1);
            return children;
        }
        throw new IllegalStateException("an amended document has no object with [" + field + "]");
    }

    public long heapBytes() {
        return roots.ramBytesUsed() * (1 + levels.size());
    }
}
