package app.dunhollow.db.tables.capture;

import app.dunhollow.db.error.DunDbException;
import java.util.List;
import java.util.function.BiConsumer;

/** Interrupts a statement until earlier ones have run again with other {@link StatementChoices}. */
final class ReplayRequest extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final transient List<StatementChoices> choices;
  private final transient BiConsumer<StatementChoices, Boolean> setChoice;
  private final DunDbException refusal;
  private final boolean changesRows;

  /**
   * Creates a request.
   *
   * @param setChoice makes the decision for one of {@code choices}, or with false reverts it
   * @param refusal the statement's failure if the replay would change a returned result
   * @param changesRows false if all tables keep their rows, so that queries differ only in root
   *     pages or order
   */
  ReplayRequest(
      List<StatementChoices> choices,
      BiConsumer<StatementChoices, Boolean> setChoice,
      DunDbException refusal,
      boolean changesRows) {
    this.changesRows = changesRows;
    this.choices = choices;
    this.setChoice = setChoice;
    this.refusal = refusal;
  }

  List<StatementChoices> getChoices() {
    return choices;
  }

  void setApplied(boolean isApplied) {
    choices.forEach(choice -> setChoice.accept(choice, isApplied));
  }

  DunDbException getRefusal() {
    return refusal;
  }

  boolean changesRows() {
    return changesRows;
  }
}
