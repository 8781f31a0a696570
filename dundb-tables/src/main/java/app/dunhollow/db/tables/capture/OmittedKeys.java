package app.dunhollow.db.tables.capture;

import app.dunhollow.db.error.ConstraintViolationException;
import app.dunhollow.db.error.UnsupportedSchemaException;
import app.dunhollow.db.tables.schema.TableCopy;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The copies that have omitted an assigned key. Their rows get new keys, as in any INSERT, so that
 * they cannot collide with another device's. A rebuild needs the source's keys instead, for which a
 * {@link TransactionReplay} runs its copies again.
 */
final class OmittedKeys {
  /** One statement's rows, which have new keys. */
  private record Part(ByteString sourceId, ByteString targetId, StatementChoices choice) {}

  private List<Part> parts = new ArrayList<>();

  boolean hasNewKeys() {
    return !parts.isEmpty();
  }

  /** Call after {@code copy} has assigned new keys. */
  void addCopy(TableCopy copy, StatementChoices choice) {
    parts.add(new Part(copy.sourceId(), copy.targetId(), choice));
  }

  /** Throws {@link ReplayRequest} unless the rows of {@code copy} have the keys of its source. */
  void checkSourceKeys(TableCopy copy, String sourceName) {
    List<StatementChoices> choices = new ArrayList<>();
    for (Part part : parts) {
      if (part.sourceId().equals(copy.sourceId()) && part.targetId().equals(copy.targetId())) {
        choices.add(part.choice());
      }
    }
    if (!choices.isEmpty()) {
      throw new ReplayRequest(
          choices,
          (choice, isApplied) -> choice.keepsKeys = isApplied,
          new UnsupportedSchemaException(
              String.format(
                  "The rebuild of %1$s would change rows or generated keys that the transaction has returned since its copy; copy the key or rowid of %1$s in the INSERT ... SELECT",
                  sourceName)),
          true);
    }
  }

  /**
   * Throws {@link ReplayRequest} if {@code violation} can be a reference to a source's key in its
   * copy.
   *
   * @param running those of the failed statement, which can be a copy that references itself
   */
  void retryWithSourceKeys(
      ConstraintViolationException violation, @Nullable StatementChoices running) {
    List<StatementChoices> choices = new ArrayList<>();
    parts.forEach(part -> choices.add(part.choice()));
    Optional.ofNullable(running).ifPresent(choices::add);
    choices.removeIf(choice -> choice.hasFailedReference);
    if (!choices.isEmpty() && violation.getMessage().startsWith("FOREIGN KEY")) {
      choices.forEach(choice -> choice.hasFailedReference = true);
      throw new ReplayRequest(
          choices, (choice, isApplied) -> choice.keepsKeys = isApplied, violation, true);
    }
  }

  void replaceSource(ByteString sourceId, ByteString newSourceId) {
    parts.replaceAll(
        part ->
            part.sourceId().equals(sourceId)
                ? new Part(newSourceId, part.targetId(), part.choice())
                : part);
  }

  /** Forgets the parts of all but {@code copies}, so that their new keys stay. */
  void retainCopies(List<TableCopy> copies) {
    parts.removeIf(
        part ->
            copies.stream()
                .noneMatch(
                    copy ->
                        copy.sourceId().equals(part.sourceId())
                            && copy.targetId().equals(part.targetId())));
  }

  /** Returns an action that restores the present state. */
  Runnable markState() {
    List<Part> initialParts = List.copyOf(parts);
    return () -> parts = new ArrayList<>(initialParts);
  }
}
