package app.dunhollow.db.replication.session;

import app.dunhollow.db.core.id.MachineId;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The sync streams that this machine has opened, and whose peers have not answered. */
public final class DialTable {

  /** Dials of one round are answered within about this time of each other. */
  public static final long ANSWER_SPREAD_MILLIS = 200;

  private final Map<MachineId, OutgoingHandshake> handshakes = new LinkedHashMap<>();

  public void add(OutgoingHandshake handshake) {
    handshakes.put(handshake.getPeer().id(), handshake);
  }

  void remove(MachineId peer) {
    handshakes.remove(peer);
  }

  public @Nullable OutgoingHandshake find(MachineId peer) {
    return handshakes.get(peer);
  }

  public Collection<OutgoingHandshake> getHandshakes() {
    return Collections.unmodifiableCollection(handshakes.values());
  }

  public Set<MachineId> getPeers() {
    return Collections.unmodifiableSet(handshakes.keySet());
  }

  public boolean isFleetOverloaded(MachineId peer) {
    OutgoingHandshake handshake = handshakes.get(peer);
    return handshake != null && handshake.getChannel().isFleetOverloaded();
  }

  public boolean hasFailed(MachineId peer) {
    OutgoingHandshake handshake = handshakes.get(peer);
    return handshake != null && handshake.getChannel().hasDialFailed();
  }
}
