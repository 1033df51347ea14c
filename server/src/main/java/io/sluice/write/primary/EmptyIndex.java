package io.sluice.write.primary;

import io.sluice.mapping.Schema;
import io.sluice.memory.MemoryClaim;
import io.sluice.write.Lineage;
import io.sluice.write.Operation;
import io.sluice.write.Outcome;
import org.jspecify.annotations.Nullable;

/** What a new index would make of a write, so that none is created only to refuse it. */
public final class EmptyIndex {
    private final Decider decider;
    private final ScriptAccount scripts;

    /** For the writes of one request. */
    public EmptyIndex(Schema schema, MemoryClaim memory) {
        this.decider = new Decider(schema, 1, false, Lineage.NONE, null, SincePromotion.NONE);
        this.scripts = new ScriptAccount(memory);
    }

    /** Null if it would take the write. */
    public @Nullable Outcome refusalOf(Operation operation) {
        return switch (decider.decide(operation, null, scripts)) {
            case Decision.Answer answer -> answer.outcome();
            case Decision.Unfit unfit -> new Outcome.Failed(unfit.cause());
            case Decision.Write _, Decision.Amend _, Decision.NeedsMapping _ -> null;
        };
    }
}
