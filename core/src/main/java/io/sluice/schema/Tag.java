package io.sluice.schema;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * On a record component, its field number among the tagged fields. On a variant of a sealed interface, the number that is written before
 * it. A number is never used again for something else.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE})
public @interface Tag {
    /** From 1 to 999 for a field. */
    int value();

    /**
     * Whether a reader that does not know the field must refuse the record. Below feature level 3, writing a record in which such a field
     * is set throws a 400, whereas other tagged fields are left out.
     */
    boolean critical() default false;
}
