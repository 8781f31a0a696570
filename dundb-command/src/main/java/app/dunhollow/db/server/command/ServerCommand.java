package app.dunhollow.db.server.command;

import app.dunhollow.db.core.runtime.Futures;
import app.dunhollow.db.core.runtime.ResourceStack;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jline.utils.Signals;

/**
 * The lifecycle of every command that runs until it is stopped: start, print the {@code ready}
 * line, wait for SIGTERM or SIGINT, close the resources in reverse order, and exit with code 0.
 */
public abstract class ServerCommand implements Callable<Integer> {
  private final ResourceStack resources = new ResourceStack();
  private final CompletableFuture<Void> stopRequested = new CompletableFuture<>();

  /**
   * Starts the server, and passes everything that it opens to {@link #closeOnStop}.
   *
   * @return the rest of the {@code ready} line: the bound addresses, as {@code NAME=VALUE} pairs
   *     separated by spaces
   */
  protected abstract String start() throws Exception;

  /** Closes {@code resource} when the server stops, or if the rest of its start fails. */
  protected final <T extends AutoCloseable> T closeOnStop(T resource) {
    return resources.addResource(resource);
  }

  /** Makes the command close its resources and then throw {@code failure}. Any thread. */
  protected final void stopWithFailure(RuntimeException failure) {
    stopRequested.completeExceptionally(failure);
  }

  @Override
  public final Integer call() throws Exception {
    NativeCrypto.installInBackground();
    try {
      String addresses = start();
      // A shutdown hook could not choose the exit code without skipping the other hooks.
      Signals.register("TERM", () -> stopRequested.complete(null));
      Signals.register("INT", () -> stopRequested.complete(null));
      System.out.println("ready " + addresses);
      Futures.awaitResult(stopRequested);
      return 0;
    } finally {
      resources.close();
    }
  }
}
