/** Indices, their mappings and their aliases: one small object in the bucket, cached by every node. */
@NullMarked
package io.sluice.catalog;

import org.jspecify.annotations.NullMarked;
