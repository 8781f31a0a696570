package app.dunhollow.db.server.host;

import java.util.function.LongSupplier;

/**
 * What an {@link AdmissionController} measures. Both suppliers are thread-safe, and do not block.
 *
 * @param queueDelayMillis how long the oldest task or packet has waited for a thread
 * @param unsentBytes the messages that wait for the network
 */
public record LoadSignals(LongSupplier queueDelayMillis, LongSupplier unsentBytes) {}
