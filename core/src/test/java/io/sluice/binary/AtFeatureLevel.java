package io.sluice.binary;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** The test begins at this feature level, and may raise it by {@link Formats#learnOfLevel}. Level 1 serves only to make old data. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface AtFeatureLevel {
    int value();
}
