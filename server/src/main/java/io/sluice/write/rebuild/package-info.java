/**
 * Builds one index from another that goes on taking writes. Each primary of the <i>source</i> runs a {@link Feed}, which reads its shard in
 * the order of sequence numbers and sends copies to the <i>target</i>. All that it must remember is how far it has read. A {@link Switch}
 * holds the source's writes until every feed has caught up, and then changes the catalog.
 *
 * <p>Start with {@link Feed}. {@code model/rebuild.pml} checks the rules.
 */
@NullMarked
package io.sluice.write.rebuild;

import org.jspecify.annotations.NullMarked;
