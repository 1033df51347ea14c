package io.sluice.replication.publish;

import io.sluice.blob.Priority;
import io.sluice.format.LogSlot;
import io.sluice.history.Chapters;
import io.sluice.history.HistoryEntry.Chapter;
import io.sluice.history.HistoryManifest;
import io.sluice.history.HistorySummary;
import io.sluice.history.RewindPlan;
import io.sluice.history.WriteSeries;
import io.sluice.replication.message.NodeContext;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** What a primary says of its history. Each call throws {@link CancellationException} if it has none to give now. For fibers only. */
public record HistoryAnswers(NodeContext node, PrimaryTerm primaryTerm) {
    /** The caller's job is in the catalog already, which is what keeps the objects once they expire. */
    public RewindPlan rewindPlan(long instantMillis) {
        RewindPlan plan = RewindPlan.to(instantMillis, primaryTerm.history().complete(false));
        if (!(plan instanceof RewindPlan.Found found) || found.clockWentBack() || !found.cutsAChapter()) return plan;
        // The list has only each chapter's lowest and highest stamp, which do not show a step inside it.
        AtomicReference<RewindPlan> checked = new AtomicReference<>(found);
        chapters().forEach(List.of(found.chapters().getLast()), records -> checked.set(found.endingIn(records)));
        return Objects.requireNonNull(checked.get());
    }

    private Chapters chapters() {
        return new Chapters(
                node.fibers(),
                node.bucket().requests(Priority.RECOVERY, primaryTerm::running),
                primaryTerm.chapterRoom());
    }

    public HistorySummary summary(HistorySummary.Span span) {
        HistoryManifest history = primaryTerm.history().complete(true);
        RecentRecords.Cut recent = primaryTerm.history().recent().cut();
        WriteSeries writes = WriteSeries.by(span.intervalMillis());
        Consumer<List<LogSlot.Item>> count = records -> node.fibers().perform(() -> {
            for (LogSlot.Item record : records) {
                if (span.contains(record.stampMillis()))
                    writes.add(
                            record.stampMillis(),
                            node.host().gistOf(record.payload()).writes());
            }
        });
        if (recent != null && recent.whole()) count.accept(recent.records());
        List<Chapter> chapters = history.each(Chapter.class)
                .filter(chapter -> chapter.lastMillis() >= span.fromMillis() && chapter.firstMillis() < span.toMillis())
                .toList();
        if (span.isInMinutes()) {
            for (Chapter chapter : chapters)
                chapter.minutes()
                        .counts()
                        .subMap(span.fromMillis(), span.toMillis())
                        .forEach(writes::add);
        } else {
            chapters().forEach(chapters.stream().map(Chapter::key).toList(), count);
        }
        return new HistorySummary(
                history.beginsAt(node.fibers().wallMillis()),
                history.each(Chapter.class).mapToLong(Chapter::bytes).sum(),
                writes);
    }
}
