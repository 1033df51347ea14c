package io.sluice.load;

import io.sluice.binary.Decoder;
import io.sluice.binary.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * How long a node's queues are for one caller. A <i>level</i> is the expected wait, over the one that {@linkplain SearchJobKind such a
 * search} may have. Refusals begin at about 1.
 *
 * @param scope whose queues those are
 */
public record Congestion(double routed, double wide, Scope scope) {
    public static final Congestion NONE = new Congestion(0, 0, Scope.EVERYBODY);

    /** From here on a queue keeps its threads busy, so that a refusal leaves no processor idle. */
    public static final double FULL = 0.3;

    /** Hardly any search enters at this level. A node that reaches it all the same refuses them itself. */
    static final double LIMIT = 3;

    private static final double STEPS = 1_000;

    /** One who crowds a queue gets one of its own: see {@link HeavyCallers}. */
    public enum Scope {
        EVERYBODY,
        /** A user at an address. */
        CLIENT,
        /** The same with one {@code X-Opaque-Id}. */
        ID;

        static Scope of(@Nullable Caller name) {
            return name == null ? EVERYBODY : name.opaqueId().isEmpty() ? CLIENT : ID;
        }
    }

    boolean isFull() {
        return Math.max(routed, wide) >= FULL;
    }

    public Congestion atMost(double most) {
        return routed <= most && wide <= most
                ? this
                : new Congestion(Math.min(routed, most), Math.min(wide, most), scope);
    }

    /** With the level of something that holds up every caller, and routed searches most. */
    public Congestion withCommon(double level) {
        return level <= routed ? this : new Congestion(level, wide, level > wide ? Scope.EVERYBODY : scope);
    }

    /** It ends a message. Release 0.5.0 sends none, and reads no further than its own fields. */
    public static Congestion readFrom(Decoder in) {
        if (in.remaining() == 0) return NONE;
        return new Congestion(in.count() / STEPS, in.count() / STEPS, in.choice(Scope.values()));
    }

    public Encoder writeTo(Encoder out) {
        Congestion told = atMost(LIMIT);
        return out.number(Math.round(told.routed * STEPS))
                .number(Math.round(told.wide * STEPS))
                .number(scope.ordinal());
    }
}
