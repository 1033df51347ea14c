/** The binary encoding of stored objects and of messages between nodes. */
@NullMarked
package io.sluice.binary;

import org.jspecify.annotations.NullMarked;
