package io.sluice.query.script;

import io.sluice.script.Runner;
import io.sluice.script.runtime.Run;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReader;
import org.jspecify.annotations.Nullable;

/** Runs a script on one segment's documents, which are quickest to read in order. One thread at a time may use it. */
public final class SegmentScript {
    private final Run run;
    private final Runner runner;
    private final DocFields fields;

    /** Gives each segment other random numbers, and the same each time that one search reads it. */
    private final long seeds;

    SegmentScript(SearchScript script, LeafReader segment, LongConsumer listener) {
        this.run = new Run(script.nowMillis, listener);
        this.runner = new Runner(script.compiled, run);
        this.fields = new DocFields(script.schema, segment, run, listener);
        this.seeds = (long) System.identityHashCode(segment) << Integer.SIZE;
        run.doc = fields;
        run.params = script.usesSource()
                ? new SourceParams(script.params, fields, run, script.schema.shownSource())
                : script.params;
    }

    /** Sets {@code _score} for the calls that follow. */
    public void setScore(double score) {
        run.score = score;
    }

    /** Sets {@code _value} likewise. */
    public void setValue(Object value) {
        run.value = value;
    }

    public double number(int doc) {
        return runner.number(moveTo(doc));
    }

    public boolean test(int doc) {
        return runner.test(moveTo(doc));
    }

    /** What is made of the result is paid for by the script, and fails as the script would. */
    public <T> T value(int doc, BiFunction<@Nullable Object, Run, T> use) {
        return runner.value(moveTo(doc), result -> use.apply(result, run));
    }

    private long moveTo(int doc) {
        fields.moveTo(doc);
        return seeds | doc;
    }
}
