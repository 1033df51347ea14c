/** Names, errors and encodings that every other package shares. It depends on none of them. */
@NullMarked
package io.sluice.common;

import org.jspecify.annotations.NullMarked;
