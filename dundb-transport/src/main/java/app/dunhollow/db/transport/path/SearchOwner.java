package app.dunhollow.db.transport.path;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.PacketListener;
import org.jspecify.annotations.Nullable;

/** Uses the channels of a {@link ChannelSearch}. */
public interface SearchOwner extends PacketListener {
  /** Sends a packet that the other machine answers. */
  void sendProbe(PacketChannel channel);

  /** Every attempt at {@code address} has failed. The rounds continue. */
  default void onRefusal(Address address, String reason) {}

  /** Returns whether the search is for a new session, so that no path is known to work. */
  default boolean isDial() {
    return false;
  }

  /** Returns the other machine if the {@link RetryBudget} may apply to this search. */
  default @Nullable MachineId findPossibleHost() {
    return null;
  }

  /** Returns whether the other machine is a relay of this one. */
  default boolean isRegistration() {
    return false;
  }
}
