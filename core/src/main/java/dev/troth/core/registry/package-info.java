/** The registry: governed changes of the members, the CAs that members certify, and the leases of meters. */
package dev.troth.core.registry;
