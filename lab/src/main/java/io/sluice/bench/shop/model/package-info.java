/**
 * What a search of a {@link io.sluice.bench.shop.ShopCatalog} must answer, by brute force and with no code of any engine. Read
 * {@link io.sluice.bench.shop.model.ShopModel} first.
 *
 * <p>A listing that was written shortly before a search has several <em>possible</em> versions, so every expected figure is a
 * {@link io.sluice.bench.shop.model.Leeway}. A search is <em>settled</em> if none of its matches is in doubt, and then each count
 * has one right value.
 */
@NullMarked
package io.sluice.bench.shop.model;

import org.jspecify.annotations.NullMarked;
