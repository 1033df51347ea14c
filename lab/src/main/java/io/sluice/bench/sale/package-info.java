/**
 * The sale-day benchmark: a local cluster whose nodes are held to their own cores is kept busy while one <em>hardship</em> after
 * another befalls it. Traffic comes in <em>spells</em>, each at a steady rate and with figures of its own. Read {@link
 * io.sluice.bench.sale.SaleDay} first.
 */
@NullMarked
package io.sluice.bench.sale;

import org.jspecify.annotations.NullMarked;
