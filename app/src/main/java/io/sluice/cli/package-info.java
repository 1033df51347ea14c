/** The command line. {@link io.sluice.cli.Main} lists the commands; each lives in the package whose job it runs. */
@NullMarked
package io.sluice.cli;

import org.jspecify.annotations.NullMarked;
