package io.sluice.rest.document;

import io.sluice.memory.MemoryClaim;

/**
 * Claims a bulk's items as they are parsed, with room for their answer. An answer usually exists twice for a moment. That of a very
 * long bulk exists once, so that a small heap takes the bulks of deletes that clients send by default.
 */
final class BulkClaim {
    private static final int MOST_USUAL_ITEMS = 10_000;

    private final MemoryClaim memory;
    private int items;

    BulkClaim(MemoryClaim memory) {
        this.memory = memory;
    }

    void addItem() {
        long answerBefore = answerBytes(items++);
        memory.add(DocumentRequest.MEMORY_BYTES - DocumentRequest.ANSWER_BYTES + answerBytes(items) - answerBefore);
    }

    static boolean coversAnswerTwice(int items) {
        return items <= MOST_USUAL_ITEMS;
    }

    static long answerBytes(int items) {
        return ((long) items + Math.min(items, MOST_USUAL_ITEMS)) * DocumentRequest.ANSWER_BYTES / 2;
    }
}
