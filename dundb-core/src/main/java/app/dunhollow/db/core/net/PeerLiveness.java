package app.dunhollow.db.core.net;

/**
 * What a session shows about its peer.
 *
 * @param silenceMillis the time since the peer's latest packet
 * @param roundTripMillis 0 until the peer has confirmed the session
 */
public record PeerLiveness(long silenceMillis, long roundTripMillis) {}
