package app.dunhollow.db.transport.relay;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.DialPriority;
import app.dunhollow.db.core.net.RelayDirectory;
import app.dunhollow.db.core.runtime.Cancellable;
import app.dunhollow.db.transport.packet.ChannelDialer;
import app.dunhollow.db.transport.packet.PacketChannel;
import app.dunhollow.db.transport.packet.Requests;
import app.dunhollow.db.transport.path.ChannelSearch;
import app.dunhollow.db.transport.path.DialPolicy;
import app.dunhollow.db.transport.path.SearchOwner;
import app.dunhollow.db.transport.wire.LookupResult;
import app.dunhollow.db.transport.wire.Response;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** One call of {@link RelayDirectory#findMachines}. The monitor of this object guards its state. */
final class RelayLookup implements SearchOwner, Cancellable {
  /** A third of the largest answer. */
  private static final ByteString PADDING = ByteString.copyFrom(new byte[120]);

  private final Address relay;
  private final ByteString secret;
  private final Consumer<List<MachineId>> listener;
  private final ChannelSearch search;

  RelayLookup(
      ChannelDialer dialer,
      DialPolicy policy,
      Address relay,
      ByteString secret,
      Consumer<List<MachineId>> listener) {
    this.relay = relay;
    this.secret = secret;
    this.listener = listener;
    search = new ChannelSearch(this, policy, dialer, this);
    search.setAddresses(List.of(relay));
  }

  synchronized void start() {
    search.start(DialPriority.NORMAL);
  }

  @Override
  public synchronized void cancel() {
    search.close();
  }

  @Override
  public void sendProbe(PacketChannel channel) {
    channel.sendPacket(
        Requests.createRequest()
            .setLookup(Listings.deriveToken(secret, relay))
            .setPadding(PADDING)
            .build()
            .toByteArray());
  }

  @Override
  public void onPacket(PacketChannel channel, byte[] packet) {
    Response response;
    try {
      response = Response.parseFrom(packet);
    } catch (InvalidProtocolBufferException e) {
      return; // The next round asks again.
    }
    if (response.hasLookupResult()) {
      search.close();
      listener.accept(
          response.getLookupResult().getMachinesList().stream()
              .limit(RelayDirectory.MAX_RESULT_COUNT)
              .filter(this::hasValidTag)
              .map(machine -> new MachineId(machine.getMachineId()))
              .collect(Collectors.toList()));
    }
  }

  @Override
  public void onClose(PacketChannel channel, String reason) {
    // The next round opens another channel.
  }

  private boolean hasValidTag(LookupResult.Machine machine) {
    return machine.getMachineId().size() == MachineId.LENGTH
        && machine.getTag()
            == Listings.createListing(secret, relay, new MachineId(machine.getMachineId()))
                .getTag();
  }
}
