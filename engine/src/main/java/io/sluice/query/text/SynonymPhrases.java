package io.sluice.query.text;

import io.sluice.mapping.analysis.Untangled;
import io.sluice.mapping.field.MappedText;
import io.sluice.query.limit.QueryScope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;

/**
 * The phrases by which a {@code match} asks one field for its synonyms of several words. The field's own synonyms may have put such words
 * side by side. But they also give the phrase to every document with another form of it, and reading all those would be far too slow.
 */
final class SynonymPhrases {
    private final QueryScope scope;
    private final MappedText field;
    private final UntangledPhrase exact;
    private final boolean mayJoin;
    private final boolean sharesWords;

    /** For each wording that the field's analyzer makes of the text, all those of its stretch. */
    private final Map<Wording, List<Wording>> stored = new HashMap<>();

    SynonymPhrases(QueryScope scope, MappedText field, Analyzer searching, String text) {
        this.scope = scope;
        this.field = field;
        this.exact = new UntangledPhrase(scope, field, searching, 0, 0);
        Analyzer indexing = field.analyzer();
        this.mayJoin = Untangled.mayJoin(indexing, text, !searching.equals(indexing), scope.meter());
        this.sharesWords = mayJoin && Untangled.sharesWords(indexing, text, scope.meter());
        if (!mayJoin) return;
        Analyzer untangled = Objects.requireNonNull(Untangled.of(indexing));
        for (List<Wording> ways :
                WordGraph.of(untangled, field.name(), text, scope).withCutPaths()) {
            if (ways.size() == 1) continue;
            for (Wording way : ways) stored.put(way.part(way.start(), way.end()), ways);
        }
    }

    /** The hits that truly have it, with their scores. */
    Query confirmed(PhraseQuery phrase) {
        if (!mayJoin) return phrase;
        Wording words = wordsOf(phrase);
        List<Wording> forms = stored.get(words);
        // Only its own rule can have moved these words, and a document in which that rule matched has the synonym.
        if (forms != null && !sharesWords) return phrase;
        return scope.further(() ->
                exact.confirmed(phrase, words, forms == null ? MatchNoDocsQuery.INSTANCE : anotherForm(forms, words)));
    }

    private static Wording wordsOf(PhraseQuery phrase) {
        List<List<String>> positions = new ArrayList<>();
        for (int at = 0; at < phrase.getTerms().length; at++) {
            while (positions.size() < phrase.getPositions()[at] - phrase.getPositions()[0]) positions.add(List.of());
            positions.add(List.of(phrase.getTerms()[at].text()));
        }
        return new Wording(positions);
    }

    /** The words of the shortest form that has one of its own. A document with those too was given the phrase by its rule. */
    private Query anotherForm(List<Wording> forms, Wording phrase) {
        Wording shortest = forms.stream()
                .filter(form -> !phrase.distinctForms().containsAll(form.distinctForms()))
                .min(Comparator.comparingInt(Wording::words))
                .orElse(null);
        if (shortest == null) return MatchNoDocsQuery.INSTANCE;
        var all = new BooleanQuery.Builder();
        for (String word : shortest.distinctForms()) {
            scope.countClause();
            all.add(new TermQuery(new Term(field.name(), word)), Occur.MUST);
        }
        return all.build();
    }
}
