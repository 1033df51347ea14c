/** What the operating system offers and the JDK does not. */
@NullMarked
package io.sluice.os;

import org.jspecify.annotations.NullMarked;
