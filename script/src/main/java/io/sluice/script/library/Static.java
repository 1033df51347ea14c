package io.sluice.script.library;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** A script calls this method on a type. Without it, a method's first parameter is the value that it is called on. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@interface Static {
    /** {@link Library} stands for no type: the method is called by its name alone. */
    Class<?>[] value();

    /** The name in scripts, if it is another. */
    String name() default "";
}
