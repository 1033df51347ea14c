package io.sluice.tool;

import java.io.Console;
import java.time.Duration;
import java.util.function.Supplier;

/** A bar on standard error: redrawn in place on a terminal, and a line now and then in a log. Any thread may call it. */
public final class Progress implements AutoCloseable {
    private static final int WIDTH = 24;

    private final boolean terminal;
    private final long gapNanos;
    private long dueNanos;
    private boolean drawn;

    /** Error Prone knows JDK 22 to 24, which gave a console even to a process without a terminal. */
    @SuppressWarnings("SystemConsoleNull")
    public Progress() {
        Console console = System.console();
        terminal = console != null && console.isTerminal();
        gapNanos = Duration.ofMillis(terminal ? 200 : 5_000).toNanos();
        dueNanos = System.nanoTime() + gapNanos;
    }

    /** Shows the text, and a bar unless the total is unknown, which 0 stands for. */
    public synchronized void show(long done, long total, Supplier<String> text) {
        if (System.nanoTime() - dueNanos < 0) return;
        dueNanos = System.nanoTime() + gapNanos;
        int percent = total == 0 ? 0 : Math.clamp(100 * done / total, 0, 100);
        int filled = percent * WIDTH / 100;
        String bar = total == 0 ? "" : "[" + "#".repeat(filled) + "-".repeat(WIDTH - filled) + "] " + percent + "% ";
        erase();
        System.err.print(bar + text.get() + (terminal ? "" : "\n"));
        drawn = terminal;
    }

    /** Prints a line that stays, above the bar. */
    public synchronized void report(String line) {
        erase();
        System.err.println(Text.printable(line));
    }

    @Override
    public synchronized void close() {
        erase();
    }

    private void erase() {
        if (drawn) System.err.print("\r\033[K");
        drawn = false;
    }
}
