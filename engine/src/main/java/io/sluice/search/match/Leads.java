package io.sluice.search.match;

import io.sluice.index.reader.LiveSegment;
import io.sluice.index.reader.Position;
import io.sluice.search.column.Thresholds;
import io.sluice.search.term.PostingNotes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;

/**
 * Chooses the clauses that lead a condition in one segment. The rarest required one does. If that is a choice of several, each of
 * them leads by itself, and takes all other clauses along, so that it can use what is noted beside its own postings, unless that would open too much.
 */
final class Leads {
    /** Finding a term's notes costs about as much as sifting so many documents. */
    private static final int LEAST_NOTED = 1_024;

    /** A clause with a document in so many is as quick to list and sift as to combine as bits. */
    private static final int DOCS_A_SIFTED_POSTING = 48;

    /** The same if it has notes. */
    private static final int DOCS_A_NOTED_POSTING = 10;

    /** No window is worth making for so few. */
    private static final int FEW_DOCS = 256;

    /** Of postings, in the further copies of clauses. They take up to 6 KB each, and so far less than one query's own may. */
    private static final int MOST_LISTS_OPENED_AGAIN = 2_048;

    /** What stands around a clause. */
    record Others(List<Condition> required, List<Condition> excluded, List<MatchHint> hints) {
        private static final Others NONE = new Others(List.of(), List.of(), List.of());
    }

    private final LeafReaderContext segment;
    private final Position position;
    private final int maxDoc;
    private final int leastNoted = Thresholds.size(LEAST_NOTED, 4);
    private final List<Lead> found = new ArrayList<>(2);

    /** They are opened only if some other has notes. */
    private final List<Condition> unnoted = new ArrayList<>();

    private long listsLeft = MOST_LISTS_OPENED_AGAIN;

    private Leads(LeafReaderContext segment) {
        this.segment = segment;
        this.position = LiveSegment.of(segment.reader()).position();
        this.maxDoc = segment.reader().maxDoc();
    }

    /** Together they list every live match, some more than once. Empty if all clauses are too common to lead. */
    static List<Lead> of(Condition condition, LeafReaderContext segment) throws IOException {
        return new Leads(segment).choose(condition);
    }

    static boolean isRareEnoughForNotes(long postings, int maxDoc) {
        return postings <= maxDoc / Thresholds.size(DOCS_A_NOTED_POSTING, 4);
    }

    private List<Lead> choose(Condition condition) throws IOException {
        if (isRareEnoughForNotes(leastNoted, maxDoc)) {
            long postings = MatchList.bound(condition, segment);
            if (postings >= leastNoted && isRareEnoughForNotes(postings, maxDoc)) add(condition, Others.NONE);
        }
        if (!found.isEmpty()) {
            for (Condition rest : unnoted) found.addFirst(sifted(rest));
            return found;
        }
        Lead.Sifted whole = sifted(condition);
        boolean rare = whole.cost() <= Thresholds.size(FEW_DOCS, 0)
                || whole.cost() <= maxDoc / Thresholds.size(DOCS_A_SIFTED_POSTING, 5);
        return rare ? List.of(whole) : List.of();
    }

    private Lead.Sifted sifted(Condition condition) throws IOException {
        Matcher matcher = condition.open(segment);
        return new Lead.Sifted(matcher, matcher.roughCost(), maxDoc, position);
    }

    private void add(Condition clause, Others others) throws IOException {
        switch (clause) {
            case Condition.HasTerm has -> {
                PostingNotes notes =
                        mayLuceneLead(others, has) ? null : has.term().notes(segment);
                if (notes == null) addUnnoted(clause, others);
                else found.add(new NotedLead(new NoteTaker(has.term(), notes, segment, position), others));
            }
            case Condition.Hinted(Condition inner, MatchHint hint) ->
                add(inner, new Others(others.required, others.excluded, joined(others.hints, List.of(hint))));
            case Condition.All all -> addRarest(all, others);
            case Condition.Any any -> addEach(any, others);
            default -> addUnnoted(clause, others);
        }
    }

    /** Only a matcher finds out whether a clause of Lucene's, or a set of terms, is far rarer still. */
    private boolean mayLuceneLead(Others others, Condition.HasTerm has) throws IOException {
        for (Condition other : others.required) {
            if ((other instanceof Condition.Other own && !own.onlyConfirms())
                    || (other instanceof Condition.HasAny any && any.set().bound(segment) == maxDoc))
                return has.term().docFreq(segment) >= AllMatcher.DOCS_AN_ESTIMATE;
        }
        return false;
    }

    private void addRarest(Condition.All all, Others others) throws IOException {
        int rarest = 0;
        long fewest = Long.MAX_VALUE;
        for (int i = 0; i < all.required().size(); i++) {
            long postings = MatchList.bound(all.required().get(i), segment);
            if (postings < fewest) rarest = i;
            fewest = Math.min(fewest, postings);
        }
        List<Condition> required = joined(all.required(), others.required);
        Condition lead = required.remove(rarest);
        add(lead, new Others(required, joined(all.excluded(), others.excluded), others.hints));
    }

    private void addEach(Condition.Any any, Others others) throws IOException {
        List<Condition> large = new ArrayList<>();
        List<Condition> small = new ArrayList<>();
        for (Condition member : any.members()) {
            long postings = MatchList.bound(member, segment);
            if (postings >= leastNoted) large.add(member);
            else if (postings > 0) small.add(member);
        }
        if (!mayOpenAgain(others, large.size() - (small.isEmpty() ? 1 : 0))) {
            addUnnoted(any, others);
            return;
        }
        for (Condition member : large) add(member, others);
        if (!small.isEmpty()) addUnnoted(new Condition.Any(small), others);
    }

    /** All leads are open at once, each with its own copy of the other clauses, and a request has claimed only one. */
    private boolean mayOpenAgain(Others others, int times) {
        if (times <= 0) return true;
        long allowed = listsLeft / times;
        long lists = OpeningCost.listsOf(others.required, maxDoc, allowed)
                + OpeningCost.listsOf(others.excluded, maxDoc, allowed);
        if (lists > allowed) return false;
        listsLeft -= lists * times;
        return true;
    }

    private void addUnnoted(Condition clause, Others others) {
        unnoted.add(new Condition.All(joined(List.of(clause), others.required), others.excluded));
    }

    private static <T> List<T> joined(List<T> some, List<T> more) {
        List<T> all = new ArrayList<>(some.size() + more.size());
        all.addAll(some);
        all.addAll(more);
        return all;
    }
}
