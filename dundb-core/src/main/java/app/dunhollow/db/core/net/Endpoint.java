package app.dunhollow.db.core.net;

import app.dunhollow.db.core.id.MachineId;
import java.util.List;

/** A machine and the addresses at which it may be reachable, best first. */
public record Endpoint(MachineId id, List<Address> addresses) {
  public Endpoint {
    addresses = List.copyOf(addresses);
  }
}
