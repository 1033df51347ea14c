/** The JSON that a client gets for a search. Read {@link io.sluice.search.answer.Answer} first. */
@NullMarked
package io.sluice.search.answer;

import org.jspecify.annotations.NullMarked;
