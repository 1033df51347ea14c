package io.sluice.search.plan;

/**
 * Ends a strategy which has found, from the shard's data, that it cannot answer or that another would be quicker. The planner is
 * then asked again without it. It has no stack trace, since it is no failure.
 */
public final class StrategyAbandoned extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StrategyAbandoned(String reason) {
        super(reason, null, false, false);
    }
}
