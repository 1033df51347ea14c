/**
 * Clients that record what they send and get back, and judge nothing. Each write has a unique <em>stamp</em>, which its
 * document carries, so that whatever is read can be traced to one request. Read {@link io.sluice.check.load.Load} first.
 */
@NullMarked
package io.sluice.check.load;

import org.jspecify.annotations.NullMarked;
