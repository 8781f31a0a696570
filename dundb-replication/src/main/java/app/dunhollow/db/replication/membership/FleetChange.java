package app.dunhollow.db.replication.membership;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Endpoint;
import com.google.protobuf.ByteString;
import java.util.List;

/**
 * The control record that chose a fleet.
 *
 * @param recordId a prefix of the hash of its entry
 * @param replacedHosts the hosts of one earlier fleet, or those of a void change itself
 */
public record FleetChange(MachineId author, ByteString recordId, List<Endpoint> replacedHosts) {}
