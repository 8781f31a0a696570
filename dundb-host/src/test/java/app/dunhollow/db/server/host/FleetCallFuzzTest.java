package app.dunhollow.db.server.host;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.core.crypto.Identity;
import app.dunhollow.db.core.id.Bytes;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.feature.FeatureSet;
import app.dunhollow.db.replication.log.RefusedInputException;
import app.dunhollow.db.server.fleet.FleetCall;
import app.dunhollow.db.server.proto.CopyRequest;
import app.dunhollow.db.server.proto.FleetRequest;
import app.dunhollow.db.server.proto.FleetResponse;
import app.dunhollow.db.server.proto.GroupCopy;
import app.dunhollow.db.server.proto.GroupSummary;
import app.dunhollow.db.server.proto.SummaryPage;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A Jazzer target for the requests that a host decodes, and for the group copies in a response. An
 * unexpected exception fails it, and so does a call that never ends.
 */
public class FleetCallFuzzTest {
  private static FleetCallFuzzTest target;

  private final VirtualFleet fleet = new VirtualFleet(2);
  private final VirtualFleet.VirtualHost receiver = fleet.hosts.get(0);
  private final GroupId groupId = fleet.foundOfflineGroups(1).get(0).groupId;
  private final Identity callerKey = fleet.hosts.get(1).key;
  private final Machine caller =
      fleet.createMachine(callerKey, fleet.network.attach(callerKey.getId(), List.of()));

  /** Writes the seed inputs to the directory {@code arguments[1]}. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createDirectories(Path.of(arguments[1]));
    List<MessageLite> inputs = new FleetCallFuzzTest().createSeedInputs();
    for (int index = 0; index < inputs.size(); index++) {
      Files.write(directory.resolve("seed-" + index), inputs.get(index).toByteArray());
    }
  }

  public static void fuzzerInitialize() {
    target = new FleetCallFuzzTest();
  }

  public static void fuzzerTestOneInput(byte[] input) {
    target.processInput(Bytes.wrap(input));
  }

  @Test
  void hostKeepsItsGroupAfterMutatedInputs() {
    ByteString expectedDigest = receiver.storage.findDigest(groupId);
    for (MessageLite seedInput : createSeedInputs()) {
      for (int index = 0; index < 40; index++) {
        byte[] input = seedInput.toByteArray();
        input[fleet.random.nextInt(input.length)] = (byte) fleet.random.nextInt();
        processInput(Bytes.wrap(input));
      }
    }

    assertThat(receiver.storage.findDigest(groupId)).isNotNull().isEqualTo(expectedDigest);
  }

  @Test
  void callWithAShortGroupIdFails() {
    assertThat(createGroupRequests(groupId.bytes().substring(1)))
        .allMatch(request -> callReceiver(request).isCompletedExceptionally());
  }

  private List<MessageLite> createSeedInputs() {
    List<MessageLite> inputs = new ArrayList<>(createGroupRequests(groupId.bytes()));
    inputs.add(FleetRequest.newBuilder().setHostList(fleet.hostList.toByteString()).build());
    inputs.add(
        GroupCopies.readCopy(groupId, receiver.storage.getStore(groupId), Integer.MAX_VALUE));
    return inputs;
  }

  private List<FleetRequest> createGroupRequests(ByteString id) {
    return List.of(
            FleetRequest.newBuilder()
                .setSummaries(
                    SummaryPage.newBuilder().addGroups(GroupSummary.newBuilder().setGroupId(id))),
            FleetRequest.newBuilder().setSyncGroupId(id),
            FleetRequest.newBuilder().setDigestGroupId(id),
            FleetRequest.newBuilder().setCopy(CopyRequest.newBuilder().addGroupIds(id)))
        .stream()
        .map(request -> request.setListVersion(fleet.hostList.getVersion()).build())
        .toList();
  }

  private void processInput(ByteString input) {
    ignoreRefusal(
        () -> {
          var unused = callReceiver(RefusedInputException.parseInput(FleetRequest.parser(), input));
        });
    ignoreRefusal(
        () ->
            GroupCopies.buildRecords(
                caller,
                new FleetPolicy(fleet.hostList, fleet.environment, FeatureSet.ALL),
                receiver.key.getId(),
                groupId,
                RefusedInputException.parseInput(GroupCopy.parser(), input)));
  }

  private CompletableFuture<FleetResponse> callReceiver(FleetRequest request) {
    CompletableFuture<FleetResponse> response =
        FleetCall.callHost(caller, receiver.entry.endpoint(), request);
    fleet.waitUntil(response::isDone);
    return response;
  }

  private static void ignoreRefusal(Runnable decoder) {
    try {
      decoder.run();
    } catch (RefusedInputException e) {
      // The expected outcome of malformed input.
    }
  }
}
