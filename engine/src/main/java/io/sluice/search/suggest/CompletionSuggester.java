package io.sluice.search.suggest;

import static io.sluice.search.suggest.CompletionQueue.scoreOf;

import io.sluice.error.SluiceException;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.mapping.field.MappedCompletion;
import io.sluice.mapping.field.MappedCompletion.Completion;
import io.sluice.query.limit.RequestWork;
import io.sluice.search.suggest.Suggestion.Proposal;
import io.sluice.search.syntax.Scalars;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the heaviest texts that begin with a prefix, each with its document.
 *
 * @param distinct whether a text is shown only once
 */
record CompletionSuggester(boolean distinct, FuzzyPrefix.@Nullable Rules fuzzy) implements Suggester {
    /** Searching a segment's file costs about as much as reading so many of its terms. */
    private static final int TERMS_A_SEARCH = 1_024;

    private static final Comparator<Find> BEST_FIRST = Comparator.comparingLong(Find::score)
            .reversed()
            .thenComparing(find -> find.completion().form())
            .thenComparing(find -> find.completion().text(), Scalars::compare)
            .thenComparingInt(Find::doc);

    private record Find(Completion completion, long score, int doc) {}

    private record Option(Proposal bare, SuggestShard shard, int doc) {
        Proposal withHit() throws IOException {
            return new Proposal(
                    bare.text(), bare.score(), 0, null, null, shard.hits().render(doc, bare.score()));
        }
    }

    @Override
    public Comparator<Proposal> order() {
        return Comparator.comparingDouble(Proposal::score).reversed().thenComparing(Proposal::text);
    }

    @Override
    public Object identityOf(Proposal option) {
        return distinct ? option.text() : new Object();
    }

    @Override
    public List<Suggestion> suggest(Basics basics, SuggestShard shard) throws IOException {
        return suggest(basics, List.of(shard)).getFirst();
    }

    /** Each shard must match the weakest option of those before it, and only the best of all have their documents read. */
    @Override
    public List<List<Suggestion>> suggest(Basics basics, List<SuggestShard> shards) throws IOException {
        if (shards.isEmpty()) return List.of();
        Map<List<BytesRef>, FuzzyPrefix> prefixes = new HashMap<>(2);
        List<Option> best = new ArrayList<>();
        for (SuggestShard shard : shards) {
            // Scores are compared as floats.
            long floor = best.size() < basics.size()
                    ? 0
                    : (long) Math.nextDown(best.getLast().bare().score());
            for (Find find : find(basics, shard, floor, prefixes)) {
                var bare = new Proposal(find.completion().text(), (float) find.score(), 0, null, null, null);
                best.add(new Option(bare, shard, find.doc()));
            }
            best.sort(Comparator.comparing(Option::bare, order()));
            Set<Object> shown = new HashSet<>();
            best.removeIf(option -> shown.size() == basics.size() || !shown.add(identityOf(option.bare())));
        }
        List<Proposal> options = new ArrayList<>();
        for (Option option : best) options.add(option.withHit());
        var suggestion = new Suggestion(basics.text(), 0, basics.text().length(), Double.NEGATIVE_INFINITY, options);
        RequestWork.claim(suggestion.memoryBytes());
        return List.of(List.of(suggestion));
    }

    /** @param prefixes those that earlier shards have made, by their forms */
    private List<Find> find(Basics basics, SuggestShard shard, long floor, Map<List<BytesRef>, FuzzyPrefix> prefixes)
            throws IOException {
        if (!(shard.schema().field(basics.field()) instanceof MappedCompletion field))
            throw SluiceException.illegalArgument("Field [" + basics.field() + "] is not a completion suggest field");
        if (basics.analyzer() != null || !shard.schema().levelOf(field.name()).isEmpty())
            throw SluiceException.illegalArgument(
                    "[completion] does not support [analyzer], or a field of a [nested] object");
        List<BytesRef> forms = field.formsOfPrefix(basics.text(), AnalysisMeter.forTexts(RequestWork.listener()));
        FuzzyPrefix near = prefixes.get(forms);
        if (near == null && fuzzy != null && !forms.isEmpty()) {
            near = new FuzzyPrefix(forms, fuzzy);
            RequestWork.claim(near.beginnings.ramBytesUsed());
            prefixes.put(forms, near);
        }
        var best = new Best(basics.size(), floor, distinct);
        do {
            var queue = new CompletionQueue();
            List<LeafReaderContext> inFiles = new ArrayList<>();
            for (LeafReaderContext segment : shard.reader().leaves()) {
                Completions held = shard.terms().held(Completions.STRUCTURE, field.name(), segment, TERMS_A_SEARCH);
                if (held == null) inFiles.add(segment);
                else if (near != null) queue.add(held, segment, near);
                else for (BytesRef prefix : forms) queue.add(held, segment, prefix);
            }
            best.search(queue, field.name());
            for (LeafReaderContext segment : inFiles) {
                Terms terms = Terms.getTerms(segment.reader(), field.name());
                if (near != null) best.searchNear(terms, near, segment);
                else for (BytesRef prefix : forms) best.search(terms.iterator(), prefix, segment);
            }
        } while (!best.settle());
        return best.settled;
    }

    /** The best so far, with at most one for each document, and for each text if those are distinct. */
    private static final class Best {
        private final NavigableSet<Find> kept = new TreeSet<>(BEST_FIRST);
        private final List<Find> settled = new ArrayList<>();
        private final Set<Integer> settledDocs = new HashSet<>();
        private final Set<String> settledTexts = new HashSet<>();
        private int size;
        private final long floor;
        private final boolean distinct;

        /** @param floor no lower score is of interest, though some may be found */
        Best(int size, long floor, boolean distinct) {
            this.floor = floor;
            this.size = size;
            this.distinct = distinct;
        }

        /**
         * Takes the finds up to the first whose document has a better one. It returns false if there is such a find: another
         * document may have that text, so the rest must be searched for again.
         */
        boolean settle() {
            while (!kept.isEmpty() && settledDocs.add(kept.first().doc())) {
                settledTexts.add(kept.first().completion().text());
                settled.add(kept.removeFirst());
                size--;
            }
            boolean whole = kept.isEmpty();
            kept.clear();
            return whole;
        }

        private long leastScore() {
            return kept.size() < size ? floor : Math.max(floor, kept.last().score());
        }

        /** It reads from the files only the texts and documents of the forms that may be shown. */
        void search(CompletionQueue queue, String field) throws IOException {
            Map<LeafReaderContext, TermsEnum> dictionaries = new HashMap<>();
            for (var next = queue.next(); next != null && !isTooWeak(next.score(), next.form()); next = queue.next()) {
                TermsEnum terms = dictionaries.get(next.segment());
                if (terms == null)
                    terms = Terms.getTerms(next.segment().reader(), field).iterator();
                dictionaries.put(next.segment(), terms);
                BytesRef start = Completion.beginningOf(next.form(), next.weight());
                BytesRef term = terms.seekCeil(start) == TermsEnum.SeekStatus.END ? null : terms.term();
                while (term != null
                        && StringHelper.startsWith(term, start)
                        && offer(Completion.of(term), next.score(), terms, next.segment())) {
                    RequestWork.checkIn();
                    term = terms.next();
                }
            }
        }

        private boolean isTooWeak(long score, BytesRef form) {
            if (score < leastScore()) return true;
            return kept.size() == size
                    && score == kept.last().score()
                    && form.compareTo(kept.last().completion().form()) > 0;
        }

        void search(TermsEnum terms, BytesRef prefix, LeafReaderContext segment) throws IOException {
            var start = new BytesRefBuilder();
            start.append((byte) 0);
            start.append(prefix);
            int grade = 0;
            while (grade < MappedCompletion.GRADES && MappedCompletion.heaviestOf(grade) >= leastScore()) {
                start.setByteAt(0, (byte) grade);
                if (terms.seekCeil(start.get()) == TermsEnum.SeekStatus.END) return;
                BytesRef term = terms.term();
                int next = Math.max(grade + 1, Byte.toUnsignedInt(term.bytes[term.offset]));
                for (; term != null && StringHelper.startsWith(term, start.get()); term = terms.next()) {
                    RequestWork.checkIn();
                    int weight = Completion.weightOf(term);
                    // If the grade's heaviest loses, so does every later term of the grade.
                    if (weight >= leastScore()
                            && !offer(Completion.of(term), weight, terms, segment)
                            && weight == MappedCompletion.heaviestOf(grade)) break;
                }
                grade = next;
            }
        }

        void searchNear(Terms all, FuzzyPrefix near, LeafReaderContext segment) throws IOException {
            CompiledAutomaton wanted = near.terms(RequestWork.listener());
            TermsEnum terms = all.intersect(wanted, null);
            for (BytesRef term = terms.next(); term != null; term = terms.next()) {
                RequestWork.checkIn();
                int heaviest = MappedCompletion.heaviestOf(Byte.toUnsignedInt(term.bytes[term.offset]));
                if (scoreOf(heaviest, near.mostBoost) < leastScore()) return;
                Completion completion = Completion.of(term);
                int matched = FuzzyPrefix.matchedLength(wanted, term);
                // An edit may have reached past the analyzed text, into its weight.
                if (matched > 1 + completion.form().length) continue;
                int boost = near.boostOf(new BytesRef(term.bytes, term.offset + 1, matched - 1));
                if (offer(completion, scoreOf(completion.weight(), boost), terms, segment)) continue;
                if (completion.weight() == heaviest || scoreOf(heaviest, boost) < leastScore())
                    terms = all.intersect(wanted, lastWithBeginning(term, matched));
            }
        }

        /** No text has a byte of all ones. */
        private static BytesRef lastWithBeginning(BytesRef term, int length) {
            byte[] last = Arrays.copyOfRange(term.bytes, term.offset, term.offset + length + 1);
            last[length] = (byte) 0xFF;
            return new BytesRef(last);
        }

        /** Returns false if it is too weak. */
        private boolean offer(Completion completion, long score, TermsEnum terms, LeafReaderContext segment)
                throws IOException {
            if (settledTexts.contains(completion.text())) return true;
            Bits live = segment.reader().getLiveDocs();
            PostingsEnum docs = terms.postings(null, PostingsEnum.NONE);
            while (docs.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
                var find = new Find(completion, score, segment.docBase + docs.docID());
                if (kept.size() == size && BEST_FIRST.compare(find, kept.last()) > 0) return false;
                if ((live != null && !live.get(docs.docID())) || settledDocs.contains(find.doc())) continue;
                keep(find);
                if (distinct) break;
            }
            return true;
        }

        private void keep(Find find) {
            Predicate<Find> rival = other -> distinct
                    ? other.completion().text().equals(find.completion().text())
                    : other.doc() == find.doc();
            if (kept.headSet(find, true).stream().anyMatch(rival)) return;
            kept.removeIf(rival);
            kept.add(find);
            if (kept.size() > size) kept.pollLast();
        }
    }
}
