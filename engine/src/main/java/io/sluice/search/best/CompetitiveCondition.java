package io.sluice.search.best;

import io.sluice.query.limit.RequestWork;
import io.sluice.search.best.Formula.Best;
import io.sluice.search.best.Formula.Bonus;
import io.sluice.search.best.Formula.Node;
import io.sluice.search.best.Formula.One;
import io.sluice.search.best.Formula.Sum;
import io.sluice.search.match.Condition;
import io.sluice.search.match.OpeningCost;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns a least score for a formula into a condition. A document can reach it by one word that scores enough alone, which
 * that word's impacts tell, or else only by having several.
 */
final class CompetitiveCondition {
    private static final Condition NOBODY = new Condition.Any(List.of());

    /** The conditions for so many optional parts go through every set of them. Of more, only the lightest are left out. */
    private static final int MOST_PARTS_IN_SETS = 4;

    /** Beyond a few for each word. Each level of a formula multiplies its parts' conditions, and so many cost more than they spare. */
    private static final int MOST_STEPS = 1_024;

    private static final int STEPS_FOR_A_WORD = 4;

    /** What is left for the plan in hand. Once it is spent, the rest of the plan is not made, and all of it is dropped. */
    private static final class Budget {
        long steps;
    }

    private record Part(Node node, double most) {}

    private final List<ListedWord> words;

    /** Whether its conditions may have documents that do not match, as those for an optional part may. */
    private final boolean loose;

    private final Budget budget;
    private boolean leastScoreIsTooDear;
    private boolean matchingIsTooDear;

    CompetitiveCondition(List<ListedWord> words) {
        this(words, false, new Budget());
    }

    private CompetitiveCondition(List<ListedWord> words, boolean loose, Budget budget) {
        this.words = words;
        this.loose = loose;
        this.budget = budget;
    }

    /** Null unless few enough conditions can say what the formula matches. They ignore the score if it would take too many. */
    @Nullable
    Condition of(Node root, float least) throws IOException {
        if (matchingIsTooDear || !isPlain(root)) return null;
        if (least > 0 && !leastScoreIsTooDear) {
            Condition scoring = withinBudget(root, least);
            if (scoring != null) return scoring;
            leastScoreIsTooDear = true;
        }
        Condition matching = withinBudget(root, 0);
        matchingIsTooDear = matching == null;
        return matching;
    }

    private @Nullable Condition withinBudget(Node root, float least) throws IOException {
        RequestWork.checkIn();
        budget.steps = MOST_STEPS + (long) STEPS_FOR_A_WORD * words.size();
        Condition condition = reaching(root, least);
        return budget.steps < 0 ? null : condition;
    }

    /** For one that may hold many others. */
    private Condition paidFor(Condition condition) {
        budget.steps -= Math.max(0, OpeningCost.listsOf(List.of(condition), budget.steps + 1) - 1);
        return condition;
    }

    private boolean isPlain(Node node) {
        if (node instanceof One one) return words.get(one.word()).opensCheaply();
        if (node instanceof Sum sum && needsSome(sum) && sum.parts().size() > MOST_PARTS_IN_SETS) return false;
        for (Node part : node.parts()) {
            if (!isPlain(part)) return false;
        }
        return true;
    }

    private static boolean needsSome(Sum sum) {
        return sum.least() != 1 && sum.least() != sum.parts().size();
    }

    static boolean oneWordSuffices(Node node) {
        if (node instanceof Sum sum && sum.least() > 1) return false;
        if (node instanceof Bonus bonus) return oneWordSuffices(bonus.required());
        for (Node part : node.parts()) {
            if (!oneWordSuffices(part)) return false;
        }
        return true;
    }

    /** But for rounding. */
    double most(Node node) throws IOException {
        if (node instanceof One one) return Math.max(0, words.get(one.word()).most());
        double sum = 0;
        double highest = 0;
        for (Node part : node.parts()) {
            double most = most(part);
            sum += most;
            highest = Math.max(highest, most);
        }
        return node instanceof Best best ? highest + (sum - highest) * best.shareOfOthers() : sum;
    }

    /** Whether it scores exactly as one of its parts does. */
    private static boolean isAChoice(Node node) {
        return node instanceof Best best && best.shareOfOthers() == 0;
    }

    Node withoutHopelessAlternatives(Node root, float least) throws IOException {
        if (!isAChoice(root)) return root;
        List<Node> hopeful = new ArrayList<>();
        for (Node part : root.parts()) {
            if (!isHopeless(most(part), least)) hopeful.add(part);
        }
        return hopeful.size() == 1 ? hopeful.getFirst() : new Best(hopeful, 0);
    }

    private static boolean isHopeless(double most, double least) {
        return most * ScorePasses.SLACK < least;
    }

    /** What a part must score, if the others together can add so much. */
    private static double restOf(double least, double others) {
        return least / ScorePasses.SLACK - others;
    }

    private Condition reaching(Node node, double least) throws IOException {
        if (--budget.steps < 0 || (least > 0 && isHopeless(most(node), least))) return NOBODY;
        return switch (node) {
            case One one when loose -> paidFor(words.get(one.word()).around((float) least));
            case One one -> paidFor(words.get(one.word()).reaching((float) least));
            case Best best when isAChoice(best) -> anyReaching(best.parts(), least);
            case Best best when best.parts().size() > MOST_PARTS_IN_SETS -> bestReaching(best, least);
            case Best best -> someReaching(best.parts(), least);
            case Sum sum when needsSome(sum) -> enoughReaching(sum, least);
            case Sum sum -> sum.least() == 1 ? someReaching(sum.parts(), least) : allReaching(sum.parts(), least);
            case Bonus bonus -> least > 0 ? withOrWithout(bonus, least) : reaching(bonus.required(), least);
        };
    }

    private Condition withOrWithout(Bonus bonus, double least) throws IOException {
        double sum = most(bonus) * ScorePasses.SLACK;
        Condition helped = reaching(bonus.required(), restOf(least, sum - most(bonus.required())));
        Condition help = new CompetitiveCondition(words, true, budget)
                .reaching(bonus.optional(), restOf(least, sum - most(bonus.optional())));
        return any(List.of(reaching(bonus.required(), least), all(List.of(helped, help))));
    }

    private Condition anyReaching(List<Node> parts, double least) throws IOException {
        List<Condition> each = new ArrayList<>(parts.size());
        for (Node part : parts) each.add(reaching(part, least));
        return any(each);
    }

    /** Whichever part scores most, the others add only their share. */
    private Condition bestReaching(Best best, double least) throws IOException {
        double sum = 0;
        for (Node part : best.parts()) sum += most(part) * ScorePasses.SLACK;
        List<Condition> each = new ArrayList<>();
        for (Node part : best.parts())
            each.add(reaching(part, restOf(least, (sum - most(part)) * best.shareOfOthers())));
        return any(each);
    }

    private Condition allReaching(List<Node> parts, double least) throws IOException {
        double sum = 0;
        for (Node part : parts) sum += most(part);
        List<Condition> each = new ArrayList<>(parts.size());
        // The margin is for a part so much greater than the others that the sum loses them.
        for (Node part : parts) each.add(reaching(part, restOf(least, sum * ScorePasses.SLACK - most(part))));
        return all(each);
    }

    /** For a sum of any of them. */
    private Condition someReaching(List<Node> parts, double least) throws IOException {
        if (!(least > 0)) return anyReaching(parts, 0);
        return byFirstPart(weightiestFirst(parts), least);
    }

    private Condition enoughReaching(Sum sum, double least) throws IOException {
        List<Condition> each = new ArrayList<>();
        for (Part part : weightiestFirst(sum.parts())) each.add(reaching(part.node, 0));
        Condition enough = paidFor(Condition.atLeast(sum.least(), each));
        return least > 0 ? all(List.of(someReaching(sum.parts(), least), enough)) : enough;
    }

    private List<Part> weightiestFirst(List<Node> nodes) throws IOException {
        List<Part> parts = new ArrayList<>(nodes.size());
        for (Node node : nodes) parts.add(new Part(node, most(node)));
        parts.sort(Comparator.comparingDouble(Part::most).reversed());
        return parts;
    }

    /** The first part that a document has is either its only one, or is helped by later ones. */
    private Condition byFirstPart(List<Part> parts, double least) throws IOException {
        List<Condition> each = new ArrayList<>();
        for (int i = 0; i < parts.size(); i++) {
            Part first = parts.get(i);
            List<Part> later = parts.subList(i + 1, parts.size());
            double help = 0;
            for (Part part : later) help += part.most;
            Condition helped = reaching(first.node, restOf(least, help));
            if (!(least > 0) || later.isEmpty() || parts.size() > MOST_PARTS_IN_SETS) {
                each.add(helped);
            } else if (!helped.equals(NOBODY)) {
                each.add(reaching(first.node, restOf(least, 0)));
                each.add(all(List.of(helped, byFirstPart(later, restOf(least, first.most)))));
            }
        }
        return any(each);
    }

    private static Condition any(List<Condition> members) {
        List<Condition> flat = new ArrayList<>(members.size());
        for (Condition member : members) {
            if (member instanceof Condition.Any inner) flat.addAll(inner.members());
            else flat.add(member);
        }
        return flat.size() == 1 ? flat.getFirst() : new Condition.Any(flat);
    }

    private static Condition all(List<Condition> members) {
        return members.contains(NOBODY) ? NOBODY : new Condition.All(members, List.of());
    }
}
