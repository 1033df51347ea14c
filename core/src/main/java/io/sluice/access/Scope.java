package io.sluice.access;

import io.sluice.error.SluiceException;
import io.sluice.schema.Tag;
import io.sluice.source.Wildcards;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names that one request may reach. It goes by names alone, so a refusal says nothing of what exists.
 *
 * @param limits a name must be within each
 */
public record Scope(@Tag(1) List<Limit> limits) {
    public static final Scope ALL = new Scope(List.of());
    public static final Scope NOTHING = new Scope(List.of(new Limit("any", List.of())));

    /** The patterns for which the sender has a privilege. */
    public record Limit(@Tag(1) String privilege, @Tag(2) List<String> patterns) {
        /** A star in the name is matched only by a star, so this also says whether all that a pattern matches is within. */
        boolean covers(String name) {
            for (String pattern : patterns) {
                if (Wildcards.matches(pattern, name)) return true;
            }
            return false;
        }
    }

    /** Messages and stored jobs leave out a scope that limits nothing, so that earlier releases can read them. */
    public static Scope orAll(@Nullable Scope sent) {
        return sent == null ? ALL : sent;
    }

    public @Nullable Scope unlessAll() {
        return isAll() ? null : this;
    }

    public boolean isAll() {
        return limits.isEmpty();
    }

    public Scope and(Scope other) {
        if (isAll() || other.isAll()) return isAll() ? other : this;
        return new Scope(Stream.concat(limits.stream(), other.limits.stream()).toList());
    }

    public boolean covers(String name) {
        return excluding(name) == null;
    }

    /** Throws a 403 unless it covers the name, or all that the pattern can match. */
    public void require(String name) {
        Limit limit = excluding(name);
        if (limit != null) throw lacking(limit, "[" + name + "]");
    }

    /** The same for an index that was reached by another name. The refusal does not give the index's own. */
    public void requireBehind(String way, String index) {
        Limit limit = excluding(index);
        if (limit != null) throw lacking(limit, "an index that [" + way + "] leads to");
    }

    /** Throws a 403 if it has a privilege for no name at all. */
    public void requireSome() {
        for (Limit limit : limits) {
            if (limit.patterns().isEmpty()) throw lacking(limit, "an index");
        }
    }

    private @Nullable Limit excluding(String name) {
        for (Limit limit : limits) {
            if (!limit.covers(name)) return limit;
        }
        return null;
    }

    private static SluiceException lacking(Limit limit, String what) {
        return Refusals.forbidden("this needs the privilege [" + limit.privilege() + "] for " + what
                + ", and the sender has it for " + (limit.patterns().isEmpty() ? "none" : limit.patterns()));
    }
}
