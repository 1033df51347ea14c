package io.sluice.index.amendment;

import io.sluice.index.document.BooleanTerms;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/**
 * Makes the bits of one segment's boolean field for any checkpoint. It starts from those that it made last, so the work after a refresh
 * is a copy and that refresh's changes, however many amendments the segment has gathered. Any thread may call it.
 */
final class BooleanBits {
    record Term(BytesRef text, FixedBitSet docs, int count) {}

    /** @param terms those of false and true */
    private record Made(AmendedValues amended, List<Term> terms) {}

    private final int maxDoc;

    // Soft, since no account has these four bits for each document.
    private SoftReference<Made> written = new SoftReference<>(null);
    private SoftReference<Made> latest = new SoftReference<>(null);

    BooleanBits(int maxDoc) {
        this.maxDoc = maxDoc;
    }

    /** Nobody may change them. */
    synchronized List<Term> with(AmendedValues amended, Terms file) throws IOException {
        Made original = written.get();
        if (original == null) {
            original = read(file);
            written = new SoftReference<>(original);
        }
        Made last = latest.get();
        Made nearest = last != null && amended.count() > last.amended.count() / 2 ? last : original;
        Made made = new Made(amended, changed(nearest, amended, original));
        if (last == null || amended.count() >= last.amended.count()) latest = new SoftReference<>(made);
        return made.terms;
    }

    private Made read(Terms file) throws IOException {
        List<Term> terms = new ArrayList<>(2);
        TermsEnum cursor = file.iterator();
        for (int value = 0; value <= 1; value++) {
            BytesRef text = new BytesRef(BooleanTerms.of(value == 1));
            FixedBitSet docs = new FixedBitSet(maxDoc);
            if (cursor.seekExact(text)) docs.or(cursor.postings(null, PostingsEnum.NONE));
            terms.add(new Term(text, docs, docs.cardinality()));
        }
        return new Made(AmendedValues.none(maxDoc), terms);
    }

    private static List<Term> changed(Made from, AmendedValues amended, Made original) {
        IntStream.Builder found = IntStream.builder();
        amended.forEachDifference(from.amended, found);
        int[] differing = found.build().toArray();
        List<Term> terms = new ArrayList<>(2);
        for (int value = 0; value <= 1; value++) {
            Term before = from.terms.get(value);
            FixedBitSet unamended = original.terms.get(value).docs;
            FixedBitSet docs = null;
            int count = before.count;
            for (int doc : differing) {
                boolean has = amended.has(doc) ? amended.get(doc, 0) == value : unamended.get(doc);
                if (has == before.docs.get(doc)) continue;
                if (docs == null) docs = before.docs.clone();
                docs.flip(doc);
                count += has ? 1 : -1;
            }
            terms.add(docs == null ? before : new Term(before.text, docs, count));
        }
        return terms;
    }
}
