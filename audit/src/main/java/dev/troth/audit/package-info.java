/** Offline verification. It needs a federation file and certified data, and no server code. */
package dev.troth.audit;
