package app.dunhollow.db.replication.channel;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.Endpoint;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** A peer that a topology wants a session with. */
public record Candidate(Endpoint endpoint, DialPriority priority) {
  public static List<Candidate> listOf(Collection<Endpoint> endpoints, DialPriority priority) {
    List<Candidate> candidates = new ArrayList<>(endpoints.size());
    endpoints.forEach(endpoint -> candidates.add(new Candidate(endpoint, priority)));
    return candidates;
  }

  public MachineId id() {
    return endpoint.id();
  }
}
