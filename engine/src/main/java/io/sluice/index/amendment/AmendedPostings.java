package io.sluice.index.amendment;

import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.index.Terms;
import org.jspecify.annotations.Nullable;

/** Postings with the amended ones in place. The only fields that have both terms and amendments are booleans. */
final class AmendedPostings extends FieldsProducer {
    private final FieldsProducer original;
    private final Amendments amendments;
    /** Weak, so that an old view pins no bit for each document. */
    private final Map<String, WeakReference<Terms>> made = new ConcurrentHashMap<>(2);

    AmendedPostings(FieldsProducer original, Amendments amendments) {
        this.original = original;
        this.amendments = amendments;
    }

    @Override
    public @Nullable Terms terms(String field) throws IOException {
        Terms terms = original.terms(field);
        if (terms == null || !amendments.amends(field)) return terms;
        WeakReference<Terms> known = made.get(field);
        Terms amended = known == null ? null : known.get();
        if (amended == null) {
            amended = new AmendedBooleans(terms, amendments.booleans(field).with(amendments.values(field), terms));
            made.put(field, new WeakReference<>(amended));
        }
        return amended;
    }

    @Override
    public Iterator<String> iterator() {
        return original.iterator();
    }

    @Override
    public int size() {
        return original.size();
    }

    @Override
    public FieldsProducer getMergeInstance() {
        return new AmendedPostings(original.getMergeInstance(), amendments);
    }

    @Override
    public void checkIntegrity() throws IOException {
        original.checkIntegrity();
    }

    @Override
    public void close() throws IOException {
        original.close();
    }
}
