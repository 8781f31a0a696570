package app.dunhollow.db;

/**
 * Obtains a fleet's authorization to host one new group, typically from the operator's backend, so
 * that the app does not ship a fleet-wide secret.
 */
@FunctionalInterface
public interface FleetAuthorizer {
  /**
   * Returns a credential, in the format of {@code client.json}, with which {@code deviceId} can
   * found a group. Called on the thread that creates the group; an exception cancels the creation.
   */
  String authorizeGroup(String deviceId);
}
