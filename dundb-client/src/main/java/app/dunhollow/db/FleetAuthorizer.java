package app.dunhollow.db;

/**
 * Obtains a fleet's authorization to host one new group, typically from the operator's backend, so
 * that the app does not ship a fleet-wide secret.
 */
@FunctionalInterface
public interface FleetAuthorizer {
  /**
   * Returns the result of {@link FleetIssuer#authorizeGroup} for {@code groupId}. Called on the
   * thread that creates the group; an exception cancels the creation.
   */
  String authorizeGroup(String groupId);
}
