/**
 * The actors on a participant's side: one for each resource, and one for each round that was announced to it.
 *
 * <p>{@code PledgeCommands}, {@code ResourceCommands}, {@code HomeMessages} and {@code LockPass} decide: they read state
 * and produce events. {@code EscrowRecorder} logs each event, has its actor apply it, and lets {@code EscrowMessages} derive
 * the messages. Nothing else changes an actor.
 */
package dev.troth.core.escrow;
