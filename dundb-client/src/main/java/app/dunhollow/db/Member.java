package app.dunhollow.db;

import java.util.List;

/**
 * A person in a group.
 *
 * @param id the URL-safe id of the member
 * @param role the role of all of its devices
 * @param deviceIds its present devices
 */
public record Member(String id, Role role, List<String> deviceIds) {
  /** Copies {@code deviceIds}. */
  public Member {
    deviceIds = List.copyOf(deviceIds);
  }
}
