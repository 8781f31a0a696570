package app.dunhollow.db.replication.fuzz;

import com.google.protobuf.ByteString;
import java.util.List;

/** A consumer of untrusted input. Any exception that escapes from it is a finding. */
interface FuzzTarget {
  /** Returns valid inputs from which mutation starts. Each is a sequence of messages. */
  List<List<ByteString>> createSeedInputs();

  /** Processes {@code messages}, of which there is at least one. */
  void processMessages(List<ByteString> messages);
}
