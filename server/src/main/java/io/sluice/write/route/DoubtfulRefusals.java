package io.sluice.write.route;

import io.sluice.mapping.DocumentParser;
import io.sluice.mapping.ParsedDocument;
import io.sluice.mapping.Schemas;
import io.sluice.mapping.analysis.AnalysisMeter;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import java.util.stream.Stream;

/**
 * An attempt that got no answer may have added a write's new fields to the mapping, or may yet. If the next attempt refuses
 * that write, as for a conflict that arose in between, a 4xx would wrongly say that nothing was changed.
 */
record DoubtfulRefusals(Schemas schemas) {
    /** The outcome to report for an unsaved write that had such an attempt. */
    Outcome amend(WriteRouter.Item item, Outcome outcome) {
        if (!bringsFields(item)) return outcome;
        return new Outcome.Failed(
                Delivery.unavailable("the write was not saved, but an attempt at it that got no answer"
                        + " may have added its new fields to the mapping. Send it again"));
    }

    private boolean bringsFields(WriteRouter.Item item) {
        // What a script made of the document is not known here.
        if (item.operation().action() instanceof Operation.Scripted) return true;
        Stream<byte[]> sources = switch (item.operation().action()) {
            case Operation.Index index -> Stream.of(index.source());
            case Operation.Update update ->
                Stream.concat(Stream.of(update.changes()), Stream.ofNullable(update.upsert()));
            case Operation.Scripted _, Operation.Delete _, Operation.Get _ -> Stream.empty();
        };
        return sources.anyMatch(source -> {
            try {
                return DocumentParser.parse(
                                schemas.of(item.index()), item.operation().id(), source)
                        instanceof ParsedDocument.NeedsMapping;
            } catch (RuntimeException e) {
                return AnalysisMeter.ranOutOfTime(e);
            }
        });
    }
}
