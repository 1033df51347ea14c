/** Bulk loads at full speed: {@link io.sluice.bench.bulk.StalledLoadCommand} does one while publishing stalls and writers die. */
@NullMarked
package io.sluice.bench.bulk;

import org.jspecify.annotations.NullMarked;
