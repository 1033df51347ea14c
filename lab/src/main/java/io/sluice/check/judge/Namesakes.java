package io.sluice.check.judge;

import io.sluice.check.history.Event.Replaced;
import io.sluice.check.history.Event.Search;
import io.sluice.check.history.Event.View;
import java.util.List;

/** A replaced process may still answer a search that accepts an old view. Its copy then shares only the name with its successor's. */
record Namesakes(List<Replaced> replacements) {
    boolean mayHaveAnswered(Search search, View view) {
        return search.query().maxStalenessMillis() * Limits.MILLI > Limits.STALENESS
                && replacements.stream()
                        .anyMatch(replaced -> replaced.node().equals(view.node())
                                && replaced.start() < search.call().end()
                                && search.call().start() < replaced.end());
    }
}
