package io.sluice.replication.publish;

import io.sluice.blob.Priority;
import io.sluice.format.LogSlot;
import io.sluice.history.Chapters;
import io.sluice.history.Chronicle;
import io.sluice.history.HistoryEntry.Chapter;
import io.sluice.history.Retrospect;
import io.sluice.history.WayBack;
import io.sluice.history.WriteSeries;
import io.sluice.replication.message.NodeContext;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;

/** What a primary says of its history. Each call throws {@link CancellationException} if it has none to give now. For fibers only. */
public record HistoryAnswers(NodeContext node, Tenure tenure) {
    /** The caller's job is in the catalog already, which is what keeps the objects once they expire. */
    public WayBack wayBack(long instantMillis) {
        return WayBack.to(instantMillis, tenure.history().complete(false));
    }

    public Retrospect retrospect(Retrospect.Span span) {
        Chronicle history = tenure.history().complete(true);
        RecentRecords.Cut recent = tenure.history().recent().cut();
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
            new Chapters(
                            node.fibers(),
                            node.bucket().requests(Priority.RECOVERY, tenure::running),
                            tenure.chapterRoom())
                    .forEach(chapters.stream().map(Chapter::key).toList(), count);
        }
        return new Retrospect(
                history.beginsAt(node.fibers().wallMillis()),
                history.each(Chapter.class).mapToLong(Chapter::bytes).sum(),
                writes);
    }
}
