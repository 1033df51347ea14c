package io.sluice.control;

import io.sluice.cluster.Layout;
import java.util.Map;

/**
 * The nodes as a controller in office sees them.
 *
 * @param incarnations the run of each node's process that answers it
 */
public record Attendance(Layout layout, Map<String, Long> incarnations) {}
