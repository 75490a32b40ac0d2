/** The model of a round with intervals, and the exact checks of a selection that a solver outside the fold proposes. */
package dev.troth.core.day;
