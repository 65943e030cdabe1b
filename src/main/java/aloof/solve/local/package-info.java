/** Runs of the whole solver that involve no other site. */
@NullMarked
package aloof.solve.local;

import org.jspecify.annotations.NullMarked;
