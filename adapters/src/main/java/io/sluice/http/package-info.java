/** The set-up of Vert.x, for servers and clients alike. */
@NullMarked
package io.sluice.http;

import org.jspecify.annotations.NullMarked;
