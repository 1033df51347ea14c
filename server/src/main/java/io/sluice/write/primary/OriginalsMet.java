package io.sluice.write.primary;

import io.sluice.write.MarkerScope;
import io.sluice.write.Operation;
import io.sluice.write.ReplacedOriginal;
import io.sluice.write.WriteCondition;
import io.sluice.write.message.JobStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Makes a {@link ReplacedOriginal} for each document of a rebuild's source that one batch is the first to change since the switch. Thread-safe. */
final class OriginalsMet {
    /** How long jobs have to go over. Time in which the shard has no primary does not count. */
    static final long KEEP_MILLIS = Duration.ofDays(1).toMillis();

    private final long lastOriginal;
    private final @Nullable JobStep step;
    private final Map<String, ReplacedOriginal> byId = new ConcurrentHashMap<>();

    /** @param lastOriginal the shard's last sequence number at the switch, or -1 if there was none */
    OriginalsMet(long lastOriginal, @Nullable JobStep step) {
        this.lastOriginal = lastOriginal;
        this.step = step;
    }

    /** The write may yet change nothing. */
    void onMet(Operation write, @Nullable LatestDocument current) {
        if (current == null || current.seqNo() > lastOriginal) return;
        long shortJob = write.condition().kind() == WriteCondition.Kind.SEQ_NO ? ReplacedOriginal.ANY_SHORT_JOB : 0;
        byId.put(write.id(), new ReplacedOriginal(current.seqNo(), step == null ? shortJob : step.job()));
    }

    /** The markers that follow those writes in their log record. They share the last one's sequence number, so clients see no gap. */
    List<Logged> markersAfter(List<Logged> written) {
        if (byId.isEmpty()) return List.of();
        List<Logged> markers = new ArrayList<>();
        for (Logged write : written) {
            String id = write.document().id();
            ReplacedOriginal original = byId.remove(id);
            if (original != null)
                markers.add(Logged.marker(
                        MarkerScope.REPLACED_ORIGINAL,
                        original.asMarker(
                                id, written.getLast().document().revision().seqNo())));
        }
        return markers;
    }
}
