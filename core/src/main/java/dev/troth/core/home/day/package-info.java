/** How a home closes a round with intervals or zone limits, whose solver runs beside the fold, and how it calls standby. */
package dev.troth.core.home.day;
