/**
 * The formats inside a segment. Read {@link io.sluice.index.codec.SluiceCodec} first.
 */
@NullMarked
package io.sluice.index.codec;

import org.jspecify.annotations.NullMarked;
