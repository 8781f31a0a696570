package app.dunhollow.db.tables.query;

import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.InvalidSqlException;
import app.dunhollow.db.tables.Limits;
import app.dunhollow.db.tables.schema.Catalog;
import app.dunhollow.db.tables.sql.ParsedStatement;
import app.dunhollow.db.tables.storage.DamageListener;
import app.dunhollow.db.tables.storage.RowCursor;
import app.dunhollow.db.tables.storage.SqlConnection;
import app.dunhollow.db.tables.storage.UserExecution;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Read-only connections, opened on demand. A reader never waits for a writer or another reader. */
public final class ReaderPool implements AutoCloseable {
  private static final int MAX_IDLE_CONNECTIONS = 4;
  private static final int MAX_OPEN_CONNECTIONS = 256;

  private final Path file;
  private final Environment environment;
  private final DamageListener damageListener;
  private final Consumer<SqlConnection> addFunctions;
  private final Deque<SqlConnection> idleConnections = new ArrayDeque<>();

  /** The idle and borrowed connections whose file has not been replaced since they were opened. */
  private final Set<SqlConnection> reusableConnections = new HashSet<>();

  private int borrowedCount;
  private boolean closed;

  public ReaderPool(
      Path file,
      Environment environment,
      DamageListener damageListener,
      Consumer<SqlConnection> addFunctions) {
    this.addFunctions = addFunctions;
    this.damageListener = damageListener;
    this.file = file;
    this.environment = environment;
  }

  /**
   * Starts a query on the committed state. {@code getSchema} takes a connection that has pinned it.
   * The query fails once {@code isCancelled} holds.
   */
  public RowCursor openCursor(
      ParsedStatement statement,
      List<? extends @Nullable Object> parameters,
      Function<SqlConnection, Catalog> getSchema,
      BooleanSupplier isCancelled) {
    if (!statement.isQuery()) {
      throw new InvalidSqlException("A query must be read-only; use execute for a write");
    }
    SqlConnection connection = borrowConnection();
    try {
      connection.setLengthLimit(Integer.MAX_VALUE);
      RowCursor pin = connection.pinReadTransaction();
      connection.setInterruptCondition(isCancelled);
      RowCursor cursor;
      try (pin) {
        cursor =
            UserExecution.startStatement(
                connection, statement, parameters, getSchema.apply(connection), () -> {});
      }
      cursor.setCloseAction(() -> returnConnection(connection));
      return cursor;
    } catch (RuntimeException e) {
      returnConnection(connection);
      throw isCancelled.getAsBoolean()
          ? new InvalidRequestException("The query was cancelled", e)
          : e;
    }
  }

  /** Pins the present committed state until the result is closed. */
  public PinnedReader pinState() {
    SqlConnection connection = borrowConnection();
    try {
      connection.setLengthLimit(Integer.MAX_VALUE);
      RowCursor pin = connection.pinReadTransaction();
      // A scan in key order reads rows and their metadata at random.
      connection.prepareForLargeTransaction();
      pin.setCloseAction(
          () -> {
            try {
              connection.endTransaction();
            } finally {
              returnConnection(connection);
            }
          });
      return new PinnedReader(connection, pin);
    } catch (RuntimeException e) {
      returnConnection(connection);
      throw e;
    }
  }

  /** A connection whose queries all see one state. */
  public record PinnedReader(SqlConnection connection, RowCursor pin) implements AutoCloseable {
    @Override
    public void close() {
      pin.close();
    }
  }

  /** Closes the idle connections now, and the others when they return. */
  @Override
  public synchronized void close() {
    closed = true;
    retireConnections();
  }

  /** Makes each later query open the file anew. Open cursors keep their state. */
  public synchronized void retireConnections() {
    reusableConnections.clear();
    idleConnections.forEach(SqlConnection::close);
    idleConnections.clear();
  }

  /** Gives {@code connection} the functions that the readers have. Thread-safe. */
  public void addFunctions(SqlConnection connection) {
    addFunctions.accept(connection);
  }

  private synchronized SqlConnection borrowConnection() {
    if (closed) {
      throw new IllegalStateException("The group is closed");
    }
    Limits.checkLimit("Open cursor count", borrowedCount + 1L, MAX_OPEN_CONNECTIONS);
    SqlConnection connection = idleConnections.poll();
    if (connection == null) {
      connection = new SqlConnection(file, true, environment, damageListener);
      addFunctions(connection);
      reusableConnections.add(connection);
    }
    borrowedCount++;
    return connection;
  }

  private synchronized void returnConnection(SqlConnection connection) {
    connection.setInterruptCondition(() -> false);
    borrowedCount--;
    if (!reusableConnections.contains(connection)
        || idleConnections.size() == MAX_IDLE_CONNECTIONS) {
      reusableConnections.remove(connection);
      connection.close();
    } else {
      idleConnections.push(connection);
    }
  }
}
