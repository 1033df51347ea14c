/**
 * Keeps what recent searches found in the large segments, in a few kilobytes each, and corrects it for later changes. Read
 * {@link io.sluice.search.kept.Question} first. journal/kept-answers.md has the reasons.
 */
@NullMarked
package io.sluice.search.kept;

import org.jspecify.annotations.NullMarked;
