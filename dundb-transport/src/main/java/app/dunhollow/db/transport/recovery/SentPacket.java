package app.dunhollow.db.transport.recovery;

import app.dunhollow.db.transport.path.NetworkPath;

/**
 * A packet that awaits its acknowledgement.
 *
 * @param segmentCount 0 for a ping or a repair symbol
 * @param acknowledgedBytes the size of all packets that were acknowledged before this one left
 * @param paced whether the congestion controller chose its time, and so learns from its fate
 * @param inTrain whether it left back to back with others, which may overflow a queue
 */
record SentPacket(
    long number,
    long sentMicros,
    int byteCount,
    NetworkPath path,
    long firstSegment,
    int segmentCount,
    boolean repair,
    long acknowledgedBytes,
    boolean paced,
    boolean inTrain) {}
