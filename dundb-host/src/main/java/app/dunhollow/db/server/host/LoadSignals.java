package app.dunhollow.db.server.host;

import java.util.function.LongSupplier;

/**
 * What an {@link AdmissionController} measures. Both suppliers are thread-safe, and do not block.
 *
 * @param queueDelayMillis how long the oldest task or packet has waited for a thread
 * @param unsentBytes the messages that wait for the network
 * @param coreCount scales the rates that hold whatever the load
 */
public record LoadSignals(LongSupplier queueDelayMillis, LongSupplier unsentBytes, int coreCount) {}
