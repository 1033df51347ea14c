package io.sluice.search.serve;

import io.sluice.load.Caller;
import io.sluice.search.message.NodeQuery;

/**
 * What the scheduler needs to know of the search that a job is part of, if the job proves slow.
 *
 * @param startedMillis by the clock of the node where the search entered, so that all nodes agree on which search is older
 * @param index tells the searches of different indices apart
 */
@SuppressWarnings("ArrayRecordComponent") // Errands are not compared.
record Errand(Caller caller, long startedMillis, long timeLeftNanos, byte[] body, int bodyHash, int index) {
    private static final byte[] NO_BODY = {};
    private static final int MOST_KEYS = 48;
    private static final int MOST_BYTES = 4_096;

    static Errand of(Caller caller) {
        return new Errand(caller, System.currentTimeMillis(), NodeQuery.USUAL_TIME_NANOS, NO_BODY, 0, 0);
    }

    /** A burst has many searches in one millisecond, and every node must put those in the same order too. */
    long seniority() {
        return (startedMillis << Byte.SIZE) + (bodyHash & 0xFF);
    }

    /** A hash of the body's first keys, which is the same for the searches that one piece of a program makes. */
    int shape() {
        int shape = index;
        int text = 0;
        boolean inText = false;
        int keys = 0;
        for (int i = 0; i < Math.min(body.length, MOST_BYTES) && keys < MOST_KEYS; i++) {
            if (body[i] == '"') {
                inText = !inText;
                if (inText) text = 0;
            } else if (inText) {
                text = 31 * text + body[i];
                if (body[i] == '\\') i++;
            } else if (body[i] == ':') {
                shape = 31 * shape + text;
                keys++;
            }
        }
        return shape;
    }
}
