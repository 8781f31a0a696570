package app.dunhollow.db.server.relay;

import app.dunhollow.db.core.id.MachineId;
import com.google.protobuf.ByteString;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reserves a relay for the devices of a fleet.
 *
 * @param findGroup returns a hash of at least 16 bytes that identifies the group of a valid
 *     authorization, else null
 * @param refusesOthers false to serve the other machines at a low rate, as those of commit 42a1f311
 *     need
 */
public record RelayAuthorizer(
    MachineId operator,
    Function<ByteString, @Nullable ByteString> findGroup,
    boolean refusesOthers) {}
