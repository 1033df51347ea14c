package io.sluice.job;

import io.sluice.access.Rights;
import io.sluice.catalog.ChangeTerms;
import io.sluice.load.Caller;
import io.sluice.runtime.Deadline;
import java.util.function.BooleanSupplier;

/**
 * What the start of a job needs to know of the client's request.
 *
 * @param deadline for storing the job. One that is stored in time may take any time
 * @param isAwaited whether the client surely still waits for the answer
 * @param terms on which the request itself may change the catalog
 */
public record JobRequest(Caller caller, Deadline deadline, BooleanSupplier isAwaited, ChangeTerms terms) {
    public Rights rights() {
        return terms.author().rights();
    }
}
