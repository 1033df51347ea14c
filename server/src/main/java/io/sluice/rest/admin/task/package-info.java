/**
 * {@code _tasks}: work under way that can be listed and cancelled. Each kind of work is a {@link
 * io.sluice.rest.admin.task.TaskSource}, and {@link io.sluice.rest.admin.task.TaskDirectory} decides who may see and cancel what.
 */
@NullMarked
package io.sluice.rest.admin.task;

import org.jspecify.annotations.NullMarked;
