package app.dunhollow.db.tables.capture;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;

/**
 * The decisions about one statement that later ones have made. They outlast a {@link
 * TransactionReplay}.
 */
final class StatementChoices {
  /** Whether its copy reads an omitted key from the source. */
  boolean keepsKeys;

  /** Whether a foreign key has already failed once with the copy's new keys. */
  boolean hasFailedReference;

  /** Whether it uses the group's names in place of outdated declarations. */
  boolean usesGroupNames;

  /** By table id, whether a copy continues a table whose deferred DROP the statement runs. */
  final Map<ByteString, Boolean> continuesSource = new HashMap<>();
}
