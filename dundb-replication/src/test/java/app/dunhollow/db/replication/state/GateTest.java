package app.dunhollow.db.replication.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import app.dunhollow.db.core.storage.MemoryGroupStore;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.ReplicaError;
import app.dunhollow.db.replication.TestGroup;
import app.dunhollow.db.replication.invitation.Invitation;
import app.dunhollow.db.replication.log.ChainId;
import app.dunhollow.db.replication.log.EntryId;
import app.dunhollow.db.replication.proto.GateRecord.Phase;
import app.dunhollow.db.replication.store.RecordStore;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GateTest {
  private final TestGroup group = new TestGroup(0, 50);
  private final Invitation invitation = group.founder.createInvitation();
  private final Machine machine =
      new Machine(
          group.founder.identity,
          group.environment,
          group.founder.transport.startProcess(group.founder.identity, group.environment));

  @ParameterizedTest
  @CsvSource({
    "FOUND_GROUP, NONE, SYNCED",
    "BEGIN_JOIN, NONE JOINING SYNCED REJECTED REMOVED, JOINING",
    "COMPLETE_JOIN, JOINING, SYNCED",
    "REJECT_JOIN, JOINING, REJECTED",
    "REMOVE_DEVICE, SYNCED REMOVED, REMOVED",
    "REINSTATE_DEVICE, REMOVED, SYNCED"
  })
  void transitionIsStoredOnlyFromItsSources(
      GateTransition transition, String sources, Phase expected) {
    for (Phase phase :
        List.of(Phase.NONE, Phase.JOINING, Phase.SYNCED, Phase.REJECTED, Phase.REMOVED)) {
      RecordStore store = new RecordStore(new MemoryGroupStore());
      Gate gate = new Gate(store, machine, true);
      listTransitionsTo(phase).forEach(step -> applyTransition(gate, step));
      boolean legal = sources.contains(phase.name());

      if (legal) {
        applyTransition(gate, transition);
      } else {
        assertThatIllegalStateException()
            .isThrownBy(() -> applyTransition(gate, transition))
            .withMessageContaining(transition + ": phase=" + phase.name());
      }

      store.commit();
      assertThat(List.of(gate, new Gate(store, machine, true)))
          .map(Gate::getPhase)
          .containsOnly(legal ? expected : phase);
    }
  }

  private static List<GateTransition> listTransitionsTo(Phase phase) {
    return switch (phase) {
      case JOINING -> List.of(GateTransition.BEGIN_JOIN);
      case SYNCED -> List.of(GateTransition.FOUND_GROUP);
      case REJECTED -> List.of(GateTransition.BEGIN_JOIN, GateTransition.REJECT_JOIN);
      case REMOVED -> List.of(GateTransition.FOUND_GROUP, GateTransition.REMOVE_DEVICE);
      default -> List.of();
    };
  }

  private void applyTransition(Gate gate, GateTransition transition) {
    EntryId removal =
        new EntryId(new ChainId(machine.identity().getId(), true), 1, group.groupId.bytes());
    switch (transition) {
      case FOUND_GROUP -> gate.markFounded();
      case BEGIN_JOIN -> gate.markJoining(invitation, true, List.of());
      case COMPLETE_JOIN -> gate.markJoined();
      case REJECT_JOIN, RESUME_SYNC, RESUME_REMOVAL ->
          gate.markRejected(ReplicaError.GROUP_DELETED);
      case REMOVE_DEVICE -> gate.markRemoved(removal, true, false);
      case REINSTATE_DEVICE -> gate.markReinstated();
    }
  }
}
