/** The one check of a history that needs {@code core}: the replay. */
package dev.troth.testkit.checker;
