/** Signs block headers, and collects a majority's signatures into certificates. */
package dev.troth.node.replica.certification;
