/**
 * Where copies should be. All of it is soft state: a wrong or old {@link io.sluice.cluster.Layout} costs time and never
 * an answer.
 */
@NullMarked
package io.sluice.cluster;

import org.jspecify.annotations.NullMarked;
