package io.sluice.control;

import io.sluice.cluster.Layout;
import java.util.Map;

/**
 * The nodes as a controller in office sees them.
 *
 * @param incarnations the run of each node's process  that answers it
 * @param unrivalled see {@link Probe#unrivalled}
 * @param elected whether the coordinator backs it
 */
public record Attendance(Layout layout, Map<String, Long> incarnations, boolean unrivalled, boolean elected) {}
