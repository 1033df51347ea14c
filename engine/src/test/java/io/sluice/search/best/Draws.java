package io.sluice.search.best;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.KeywordField;
import org.apache.lucene.document.LongField;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.IndexOrDocValuesQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.SortedNumericSelector;
import org.apache.lucene.search.SortedNumericSortField;
import org.apache.lucene.search.SynonymQuery;
import org.apache.lucene.search.TermQuery;

/** Random Lucene documents, and queries and sorts for them. */
final class Draws {
    static final Random RANDOM = new Random(Long.getLong("best.seed", 1));

    private Draws() {}

    static Document document(boolean withNumbers) {
        Document document = new Document();
        document.add(new TextField("title", text(1 + RANDOM.nextInt(6)), Field.Store.NO));
        if (RANDOM.nextInt(8) > 0) document.add(new TextField("body", text(1 + RANDOM.nextInt(40)), Field.Store.NO));
        document.add(new KeywordField("kind", "k" + RANDOM.nextInt(12), Field.Store.NO));
        document.add(new LongField("full", RANDOM.nextInt(100_000) - 500, Field.Store.NO));
        if (!withNumbers) return document;
        if (RANDOM.nextInt(9) > 0) document.add(new KeywordField("name", word(), Field.Store.NO));
        for (int i = RANDOM.nextInt(3); i > 0; i--) document.add(new KeywordField("labels", word(), Field.Store.NO));
        document.add(new LongField("tied", RANDOM.nextInt(40), Field.Store.NO));
        if (RANDOM.nextBoolean()) document.add(new LongField("gappy", RANDOM.nextInt(3_000), Field.Store.NO));
        if (RANDOM.nextInt(50) == 0)
            document.add(new LongField("extreme", pick(Long.MIN_VALUE, Long.MAX_VALUE, 0L), Field.Store.NO));
        for (int i = RANDOM.nextInt(3); i > 0; i--)
            document.add(new LongField("several", RANDOM.nextInt(100), Field.Store.NO));
        return document;
    }

    private static String text(int length) {
        return Stream.generate(Draws::word).limit(length).collect(Collectors.joining(" "));
    }

    static String word() {
        return "w" + (int) Math.exp(RANDOM.nextDouble() * 9);
    }

    static Query words(int depth) {
        Query query = switch (RANDOM.nextInt(depth == 0 ? 1 : 5)) {
            case 0 -> RANDOM.nextInt(6) == 0 ? otherLeaf() : term();
            case 1, 2 -> new DisjunctionMaxQuery(parts(depth), pick(0f, 0f, 0.3f, 1f));
            default -> {
                Occur occur = pick(Occur.SHOULD, Occur.SHOULD, Occur.MUST);
                BooleanQuery.Builder bool = new BooleanQuery.Builder();
                parts(depth).forEach(part -> bool.add(part, occur));
                if (RANDOM.nextInt(4) == 0) bool.add(words(depth - 1), pick(Occur.values()));
                yield bool.setMinimumNumberShouldMatch(occur == Occur.SHOULD ? pick(0, 0, 1, 2) : 0)
                        .build();
            }
        };
        return RANDOM.nextInt(3) == 0 ? new BoostQuery(query, pick(3f, 0.7f, 1.1f, 0f)) : query;
    }

    private static Query term() {
        return new TermQuery(new Term(pick("title", "title", "body"), RANDOM.nextInt(30) == 0 ? "none" : word()));
    }

    private static Query otherLeaf() {
        String field = pick("title", "body");
        return switch (RANDOM.nextInt(5)) {
            case 0 -> new PhraseQuery(pick(0, 0, 2), field, "w" + (1 + RANDOM.nextInt(3)), word());
            case 1 ->
                new SynonymQuery.Builder(field)
                        .addTerm(new Term(field, word()))
                        .addTerm(new Term(field, word()))
                        .build();
            case 2 -> new FuzzyQuery(new Term(field, word()), 1, 1, pick(2, 9), true);
            case 3 -> new TermQuery(new Term("kind", "k" + RANDOM.nextInt(13)));
            default -> new ConstantScoreQuery(filter());
        };
    }

    private static List<Query> parts(int depth) {
        return Stream.generate(() -> words(depth - 1)).limit(pick(2, 2, 3)).toList();
    }

    static Query filter() {
        if (RANDOM.nextInt(3) == 0) return new TermQuery(new Term("kind", "k" + RANDOM.nextInt(13)));
        long from = RANDOM.nextInt(30);
        long to = from + pick(0, 20, 2_000, 90_000);
        String field = numberField();
        return new IndexOrDocValuesQuery(
                LongPoint.newRangeQuery(field, from, to),
                SortedNumericDocValuesField.newSlowRangeQuery(field, from, to));
    }

    static SortField sortField() {
        return new SortedNumericSortField(
                numberField(),
                SortField.Type.LONG,
                RANDOM.nextBoolean(),
                SortedNumericSelector.Type.MIN,
                pick(Long.MAX_VALUE, Long.MIN_VALUE, 20L));
    }

    private static String numberField() {
        return pick("full", "full", "tied", "tied", "gappy", "gappy", "extreme", "several");
    }

    static List<Query> some(Supplier<Query> query) {
        return Stream.generate(query).limit(RANDOM.nextInt(3)).toList();
    }

    @SafeVarargs
    static <T> T pick(T... choices) {
        return choices[RANDOM.nextInt(choices.length)];
    }
}
