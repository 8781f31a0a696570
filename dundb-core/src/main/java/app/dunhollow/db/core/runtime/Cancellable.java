package app.dunhollow.db.core.runtime;

/** A scheduled task or a registration that can be withdrawn. */
public interface Cancellable {
  /** Withdraws it. Later calls have no effect. */
  void cancel();
}
