package io.sluice.search.fusion;

/** A score that {@code min_max} may use in place of the lowest or the highest that was found. */
record ScaleEnd(Mode mode, float bound) {
    static final ScaleEnd NONE = new ScaleEnd(Mode.IGNORE, 0);

    enum Mode {
        /** Scores beyond the bound are scaled as if there were none. */
        APPLY,
        /** They count as the bound. */
        CLIP,
        IGNORE
    }

    float asLower(float score, float min, float max) {
        return switch (mode) {
            case APPLY -> score > bound ? bound : min;
            case CLIP -> max >= bound ? bound : min;
            case IGNORE -> min;
        };
    }

    float asUpper(float score, float min, float max) {
        return -new ScaleEnd(mode, -bound).asLower(-score, -max, -min);
    }
}
