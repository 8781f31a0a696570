package app.dunhollow.db.replication.join;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.net.Endpoint;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.replication.proto.PeerEndpoint;
import java.util.ArrayList;
import java.util.List;

/** Converts between endpoints and their form in a join's messages. */
public final class EndpointMessages {
  private EndpointMessages() {}

  public static List<PeerEndpoint> toMessages(List<Endpoint> endpoints) {
    List<PeerEndpoint> messages = new ArrayList<>();
    for (Endpoint endpoint : endpoints) {
      PeerEndpoint.Builder message = PeerEndpoint.newBuilder().setId(endpoint.id().bytes());
      endpoint.addresses().forEach(address -> message.addAddresses(address.uri()));
      messages.add(message.build());
    }
    return messages;
  }

  public static List<Endpoint> fromMessages(List<PeerEndpoint> messages) {
    List<Endpoint> endpoints = new ArrayList<>();
    for (PeerEndpoint message : messages) {
      endpoints.add(
          new Endpoint(
              RefusedInputException.decodeInput(() -> new MachineId(message.getId())),
              parseAddresses(message.getAddressesList())));
    }
    return endpoints;
  }

  static List<Address> parseAddresses(List<String> uris) {
    List<Address> addresses = new ArrayList<>();
    uris.forEach(uri -> addresses.add(RefusedInputException.decodeInput(() -> new Address(uri))));
    return addresses;
  }
}
