package io.sluice.script.library;

import io.sluice.script.runtime.Run;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.util.List;

/**
 * One row of the table. As in Painless, a name and a number of arguments pick it.
 *
 * @param owner the type that it is called on
 * @param parameters those that a script passes, without the value that it is called on
 */
public record Member(Class<?> owner, boolean isStatic, String name, List<Class<?>> parameters, Executable target) {
    /** The name of a constructor. */
    public static final String NEW = "new";

    public Class<?> result() {
        return target instanceof Method method && !name.equals(NEW) ? method.getReturnType() : owner;
    }

    /** Whether it takes the run, last, and pays for itself. Otherwise its cost is at most linear in its strings. */
    public boolean takesRun() {
        return List.of(target.getParameterTypes()).contains(Run.class);
    }

    /** Whether two runs of a script that calls it may differ. */
    public boolean varies() {
        return target.getDeclaringClass() == ClockAndRandom.class;
    }
}
