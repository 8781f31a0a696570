package app.dunhollow.db;

/** The registration of a listener. */
public interface Subscription extends AutoCloseable {
  /** Stops further calls of the listener. A call that has begun may still finish. */
  @Override
  void close();
}
