/** Measures the cost of a pledge in simulated federations of different sizes. */
package dev.troth.testkit.growth;
