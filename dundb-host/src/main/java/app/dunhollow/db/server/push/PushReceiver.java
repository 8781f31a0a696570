package app.dunhollow.db.server.push;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The operator's service that passes tokens on to FCM or APNs. */
public interface PushReceiver {
  /**
   * Returns at once. The result completes within a bounded time, and fails unless the service has
   * accepted {@code tokens}.
   */
  CompletableFuture<Void> postTokens(List<String> tokens);
}
