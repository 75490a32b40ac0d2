/** What a home awaits and decides after a round's outcome. */
package dev.troth.core.home.settlement;
