/**
 * The search-box catalog and its traffic. A {@link io.sluice.bench.shop.ShopCatalog} computes any listing from its number, its
 * version and the seed, with the words of some {@link io.sluice.bench.shop.Goods}. {@link io.sluice.bench.shop.Shoppers} search it
 * and {@link io.sluice.bench.shop.Merchants} change it. Nothing here does any I/O but reading a file of real products.
 */
@NullMarked
package io.sluice.bench.shop;

import org.jspecify.annotations.NullMarked;
