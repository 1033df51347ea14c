package io.sluice.query.text;

import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.query.limit.RequestWork;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Looks for a phrase along the paths of a document's values, with all the freedom that Lucene gives it: each word may lie up to the slop
 * after where some start of the phrase would put it. So words may change places, close a gap, or lie in neighbouring values.
 *
 * <p>The phrase and the document are walked together, a position at a time. Each word of the phrase becomes a debt, which a word of the
 * document must settle within the slop. Walks that owe the same are one from there on, so the work does not grow with the product of the
 * synonyms outside the slop. Used once.
 */
final class LoosePhrase {
    private static final int BYTES_FOR_A_WALK = 160;
    private static final int BYTES_FOR_A_DEBT = 64;
    private static final int STEPS_BETWEEN_CHECKS = 1 << 14;

    /**
     * A position of the phrase.
     *
     * @param words those of the document that will do, or none for a gap
     * @param optional whether {@code unique} may have taken it out
     */
    private record Step(Set<String> words, boolean optional, int to) {}

    /** @param slack how many more positions it may wait */
    private record Debt(Set<String> words, int slack) {}

    /** @param debts the oldest first */
    private record Walk(int place, List<Debt> debts, boolean hasWords) {
        int slack() {
            return debts.isEmpty() ? Integer.MAX_VALUE : debts.getFirst().slack();
        }

        Walk later(int positions) {
            return new Walk(
                    place,
                    debts.stream()
                            .map(debt -> new Debt(debt.words(), debt.slack() - positions))
                            .toList(),
                    hasWords);
        }
    }

    /** Of those that differ only in how long they can wait, it keeps the most patient. */
    private final class Walks {
        private final Map<Walk, Walk> byShape = new HashMap<>();
        private long bytes;

        void add(Walk walk) {
            onSteps(1 + walk.debts().size());
            if (walk.slack() < 0) return;
            int before = byShape.size();
            byShape.merge(walk.later(walk.slack()), walk, (one, other) -> one.slack() < other.slack() ? other : one);
            if (byShape.size() == before) return;
            long more =
                    BYTES_FOR_A_WALK + (long) BYTES_FOR_A_DEBT * walk.debts().size();
            bytes += more;
            heldBytes += more;
            if (heldBytes > meteredBytes) meter.addBytes(heldBytes - meteredBytes);
            meteredBytes = Math.max(meteredBytes, heldBytes);
        }

        /** Ends its use. */
        Collection<Walk> take() {
            heldBytes -= bytes;
            return byShape.values();
        }
    }

    private static final Walk START = new Walk(0, List.of(), false);

    private final SourcePhrase phrase;
    private final List<DocumentGraph> values;
    private final AnalysisMeter meter;

    /** By the place that they leave. The stretches' ends are the first places. */
    private final List<List<Step>> steps = new ArrayList<>();

    /** In the value that is being walked. */
    private final Map<Set<String>, int[]> distances = new HashMap<>();

    private final int end;
    private final int length;
    private long heldBytes;
    private long meteredBytes;
    private int uncheckedSteps;

    LoosePhrase(SourcePhrase phrase, List<DocumentGraph> values, AnalysisMeter meter) {
        this.phrase = phrase;
        this.values = values;
        this.meter = meter;
        this.end = phrase.stretches().size();
        this.length = Wording.lengthOf(phrase.stretches());
        Set<String> words = values.stream().flatMap(DocumentGraph::words).collect(Collectors.toSet());
        while (steps.size() <= end) steps.add(new ArrayList<>(1));
        Set<String> earlier = new HashSet<>();
        for (int at = 0; at < end; at++) {
            for (Wording wording : phrase.stretches().get(at)) addSteps(wording, at, words, earlier);
            for (Wording wording : phrase.stretches().get(at)) earlier.addAll(wording.distinctForms());
        }
    }

    /** It stops at a word that the document lacks. */
    private void addSteps(Wording wording, int stretch, Set<String> ofDocument, Set<String> earlier) {
        Set<String> own = new HashSet<>();
        for (int at = 0, from = stretch; at < wording.positions().size(); at++) {
            List<String> forms = wording.positions().get(at);
            boolean isLast = at == wording.positions().size() - 1;
            Set<String> words = (isLast && stretch == end - 1 && phrase.unfinished()
                            ? ofDocument.stream().filter(word -> forms.stream().anyMatch(word::startsWith))
                            : forms.stream().filter(ofDocument::contains))
                    .collect(Collectors.toSet());
            if (words.isEmpty() && !forms.isEmpty()) return;
            boolean repeats = forms.stream().anyMatch(form -> earlier.contains(form) || own.contains(form));
            own.addAll(forms);
            int to = isLast ? stretch + 1 : steps.size();
            if (!isLast) steps.add(new ArrayList<>(1));
            steps.get(from).add(new Step(words, repeats && phrase.dropsRepeats(), to));
            from = to;
        }
    }

    boolean isFound() {
        Walks walks = new Walks();
        for (DocumentGraph value : values) {
            walks = afterBlanks(walks, phrase.field().positionGap(), false);
            // If its words are out of order, a phrase begins ahead of them.
            afterBlanks(new Walks(), Math.min(phrase.slop(), length), true)
                    .take()
                    .forEach(walks::add);
            distances.clear();
            TreeMap<Integer, Walks> byNode = new TreeMap<>(Map.of(0, walks));
            for (int node = 0; node < value.lastNode(); node++) {
                Walks arrived = byNode.remove(node);
                if (leave(value, node, arrived == null ? new Walks() : arrived, byNode)) return true;
            }
            walks = byNode.computeIfAbsent(value.lastNode(), _ -> new Walks());
        }
        return false;
    }

    /** @param starting whether a walk begins at each of those positions */
    private Walks afterBlanks(Walks from, int positions, boolean starting) {
        Walks walks = from;
        // After so many, each walk has come to the phrase's end and only waits.
        int opening = Math.min(positions, length);
        for (int left = opening; left > 0; left--) {
            if (starting) walks.add(START);
            Walks next = new Walks();
            for (Walk walk : opened(walks.take())) next.add(walk.later(left == 1 ? 1 + positions - opening : 1));
            walks = next;
        }
        return walks;
    }

    /** Returns whether that completes the phrase. */
    private boolean leave(DocumentGraph value, int node, Walks arrived, Map<Integer, Walks> byNode) {
        arrived.add(START);
        Collection<Walk> walks = arrived.take();
        List<Walk> opened = opened(walks);
        opened.removeIf(walk -> isHopeless(walk, value, node));
        if (opened.isEmpty() && !phrase.skipsRepeats()) return false;
        for (DocumentGraph.Link link : value.linksFrom(node)) {
            Walks next = byNode.computeIfAbsent(link.to(), _ -> new Walks());
            if (link.repeats() && phrase.skipsRepeats()) walks.forEach(next::add);
            for (Walk walk : opened) {
                // A synonym's word may not be able to begin or end the phrase, so a later one must get its turn.
                if (value.isInsideASynonym(node) || value.isInsideASynonym(link.to())) next.add(walk.later(1));
                if (value.isInsideASynonym(node) && !walk.hasWords()) continue;
                for (Walk settled : settled(walk, link.words())) {
                    if (!settled.debts().isEmpty() || !mayEndAt(settled.place())) next.add(settled.later(1));
                    else if (!value.isInsideASynonym(link.to())) return true;
                }
            }
        }
        return false;
    }

    /** Most walks are, from their start. */
    private boolean isHopeless(Walk walk, DocumentGraph value, int node) {
        if (walk.debts().isEmpty()) return false;
        int fromTheEnd = value.equals(values.getLast()) ? Integer.MAX_VALUE : 0;
        int[] ofOldest = distances.computeIfAbsent(
                walk.debts().getFirst().words(), words -> value.distancesTo(words, fromTheEnd));
        return ofOldest[node] > walk.slack();
    }

    private boolean mayEndAt(int place) {
        return place == end || places(place).contains(end);
    }

    /** It and those that optional steps lead to. */
    private Collection<Integer> places(int first) {
        if (!phrase.dropsRepeats()) return List.of(first);
        Set<Integer> all = new HashSet<>(Set.of(first));
        for (List<Integer> untried = new ArrayList<>(all); !untried.isEmpty(); ) {
            onSteps(1);
            for (Step step : steps.get(untried.removeLast()))
                if (step.optional() && all.add(step.to())) untried.add(step.to());
        }
        return all;
    }

    /** The walks once each has taken on a next position of the phrase. */
    private List<Walk> opened(Collection<Walk> walks) {
        List<Walk> opened = new ArrayList<>();
        for (Walk walk : walks) {
            for (int place : places(walk.place())) {
                if (place == end) opened.add(new Walk(end, walk.debts(), walk.hasWords()));
                for (Step step : steps.get(place)) {
                    List<Debt> debts = new ArrayList<>(walk.debts());
                    if (!step.words().isEmpty()) debts.add(new Debt(step.words(), phrase.slop()));
                    opened.add(new Walk(step.to(), debts, walk.hasWords()));
                }
            }
        }
        return opened;
    }

    /** Each word settles one debt if it can. Of equal ones that is the oldest, which leaves the most to the later words. */
    private Collection<Walk> settled(Walk owing, List<String> words) {
        Collection<Walk> walks = List.of(owing);
        for (String word : words) {
            Set<Walk> next = new HashSet<>();
            for (Walk walk : walks) {
                Set<Set<String>> tried = new HashSet<>();
                for (int at = 0; at < walk.debts().size(); at++) {
                    Set<String> owed = walk.debts().get(at).words();
                    if (!owed.contains(word) || !tried.add(owed)) continue;
                    List<Debt> rest = new ArrayList<>(walk.debts());
                    rest.remove(at);
                    next.add(new Walk(walk.place(), rest, true));
                }
                if (tried.isEmpty()) next.add(walk);
                onSteps(1 + walk.debts().size());
            }
            walks = next;
        }
        return walks;
    }

    private void onSteps(int count) {
        uncheckedSteps += count;
        if (uncheckedSteps < STEPS_BETWEEN_CHECKS) return;
        uncheckedSteps = 0;
        RequestWork.checkIn();
    }
}
