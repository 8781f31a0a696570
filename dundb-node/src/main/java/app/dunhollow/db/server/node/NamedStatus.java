package app.dunhollow.db.server.node;

import app.dunhollow.db.Group;
import app.dunhollow.db.GroupStatus;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import org.jspecify.annotations.Nullable;

/** The status object of the HTTP API. */
record NamedStatus(@Nullable String name, @JsonUnwrapped GroupStatus status) {
  static NamedStatus of(Group group) {
    GroupStatus status = group.getStatus();
    return new NamedStatus(group.getName(), status);
  }
}
