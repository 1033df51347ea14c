package io.sluice.binary;

import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.platform.commons.support.AnnotationSupport;

/**
 * Begins each test at the highest feature level, as a new cluster does, unless it has {@link AtFeatureLevel}. The level belongs to the
 * process, so a test would otherwise get that of the tests before it.
 */
public final class FeatureLevels implements BeforeAllCallback, BeforeEachCallback {
    @Override
    public void beforeAll(ExtensionContext context) {
        beforeEach(context);
    }

    @Override
    public void beforeEach(ExtensionContext context) {
        Formats.resetTo(AnnotationSupport.findAnnotation(context.getElement(), AtFeatureLevel.class)
                .map(AtFeatureLevel::value)
                .orElseGet(Formats::highestLevel));
    }
}
