/**
 * Checks a running cluster against its promises. It is written from the documents alone, and shares no code with what
 * it checks. {@code load} records what clients see, {@code fault} breaks things, {@code history} holds the record, and
 * {@code judge} reads nothing but that record. Read {@link io.sluice.check.CheckCommand} first.
 */
@NullMarked
package io.sluice.check;

import org.jspecify.annotations.NullMarked;
