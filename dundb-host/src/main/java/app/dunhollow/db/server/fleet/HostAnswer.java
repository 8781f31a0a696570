package app.dunhollow.db.server.fleet;

import app.dunhollow.db.replication.fleet.FleetHost;
import app.dunhollow.db.server.proto.GroupReply;

/** What one host has replied to {@code dundb fleet group}. */
public record HostAnswer(FleetHost host, Outcome outcome, GroupReply reply) {
  /** Only {@link #ANSWERED} comes with a complete reply. */
  public enum Outcome {
    ANSWERED,
    UNREACHABLE,
    /** The host's release knows no orders. */
    OUTDATED,
    FAILED
  }

  public boolean isAnswered() {
    return outcome == Outcome.ANSWERED;
  }

  /** Returns a sentence for the operator, or an empty string if the answer is complete. */
  public String describeProblem() {
    String name = host.stableId();
    return switch (outcome) {
      case ANSWERED ->
          reply.getUnmeasuredGroupCount() == 0
              ? ""
              : name + " has yet to measure " + reply.getUnmeasuredGroupCount() + " of its groups.";
      case UNREACHABLE -> name + " is unreachable; it fetches all orders when it returns.";
      case OUTDATED ->
          name
              + " runs an older release, which neither reports groups nor obeys orders; it applies"
              + " them once it is upgraded.";
      case FAILED -> name + " has failed: " + reply.getError();
    };
  }
}
