package io.sluice.bench.sale;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sluice.bench.measure.Timing;
import io.sluice.bench.sale.SteadyPeriod.Reach;
import io.sluice.json.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Prints each spell's figures as they come, and at the end each target beside its result, and all as one line of JSON. */
public final class Scorecard {
    private final ObjectNode json = Json.object();
    private final List<String> verdicts = new ArrayList<>();
    private int missed;
    private boolean ended;

    synchronized void note(String text) {
        System.out.println(text);
        json.withArray("notes").add(text);
    }

    synchronized void figures(String name, SteadyPeriod period, double busyShare) {
        ObjectNode row = json.withObjectProperty("spells").putObject(name);
        StringBuilder line = new StringBuilder(format(
                "%-15s %5.0f/s %3.0f%% busy",
                name, keep(row, "searches", period.demand().searches()), keep(row, "busy_percent", 100 * busyShare)));
        for (Reach reach : Reach.values()) {
            ObjectNode own = row.putObject(reach.label);
            line.append(format(
                    " | %s %.0f/%.0f/%.0f ms (elsewhere %.0f) %.2f%%",
                    reach.label,
                    keep(own, "p50", period.millis(reach.timing, 50)),
                    keep(own, "p99", period.millis(reach.timing, 99)),
                    keep(own, "p99.9", period.millis(reach.timing, 99.9)),
                    keep(
                            own,
                            "p99_elsewhere",
                            SteadyPeriod.millis(period.elsewhere().join(), reach.timing, 99)),
                    keep(own, "answered_percent", reach.percentAnswered(period.results()))));
        }
        System.out.println(line.append(format(
                " | p99 of ack %.0f, freshness %.0f, connection wait %.0f, generator %.0f",
                keep(row, "ack_p99", period.millis(Timing.ACK, 99)),
                keep(row, "freshness_p99", period.millis(Timing.FRESHNESS, 99)),
                keep(row, "connection_wait_p99", period.millis(Timing.CONNECTION_WAIT, 99)),
                keep(row, "generator_delay_p99", period.millis(Timing.GENERATOR_DELAY, 99)))));
        period.results().errorExamples().forEach(row.putArray("errors")::add);
    }

    void atMost(String row, String what, double result, double limit) {
        judge(row, what, result, "<=", limit, result <= limit);
    }

    void atLeast(String row, String what, double result, double limit) {
        judge(row, what, result, ">=", limit, result >= limit);
    }

    /** Returns the exit code. A missed target is a figure, and only a wrong answer is a failure. */
    public synchronized int finish(List<String> wrongAnswers) {
        ended = true;
        printVerdicts();
        wrongAnswers.stream().limit(10).forEach(wrong -> System.out.println("WRONG: " + wrong));
        System.out.println(missed + " targets missed, " + wrongAnswers.size() + " wrong answers");
        System.out.println(json.put("targets_missed", missed).put("wrong_answers", wrongAnswers.size()));
        return wrongAnswers.isEmpty() ? 0 : 1;
    }

    /** Prints the rows so far, unless it has finished or has none. Their answers have not been checked. */
    public synchronized void endUnfinished() {
        if (ended || verdicts.isEmpty()) return;
        ended = true;
        printVerdicts();
        System.out.println(missed + " targets missed. The run was cut short, and its answers were not checked");
        System.out.println(json.put("targets_missed", missed).put("cut_short", true));
    }

    private void printVerdicts() {
        System.out.println();
        verdicts.forEach(System.out::println);
    }

    private synchronized void judge(
            String row, String what, double result, String relation, double limit, boolean met) {
        if (!met) missed++;
        ObjectNode target = json.withArray("targets")
                .addObject()
                .put("row", row)
                .put("what", what)
                .put("met", met);
        verdicts.add(format(
                "%-15s %-32s %9.2f  %s %8.2f  %s",
                row,
                what,
                keep(target, "result", result),
                relation,
                keep(target, "limit", limit),
                met ? "met" : "MISSED"));
    }

    private static double keep(ObjectNode into, String key, double value) {
        into.put(key, Math.round(value * 100) / 100.0);
        return value;
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static String format(String pattern, Object... values) {
        return String.format(Locale.ROOT, pattern, values);
    }
}
