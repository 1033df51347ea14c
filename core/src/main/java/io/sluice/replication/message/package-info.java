/** What a writer and the nodes that follow it tell each other. Any message may be lost or late, and none has files. */
@NullMarked
package io.sluice.replication.message;

import org.jspecify.annotations.NullMarked;
