package app.dunhollow.db.android;

import android.app.Activity;
import android.app.Application;
import android.os.Bundle;
import android.os.Handler;
import android.os.Looper;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reports whether any activity of the app is visible. Its callbacks run on the main thread. */
final class ForegroundTracker implements Application.ActivityLifecycleCallbacks {
  /** A rotation stops an activity shortly before it starts the next. */
  static final long BACKGROUND_DELAY_MILLIS = 700;

  private final Application application;
  private final Consumer<Boolean> listener;
  private final Handler handler = new Handler(Looper.getMainLooper());
  private int startedCount;
  private boolean foreground;

  ForegroundTracker(Application application, Consumer<Boolean> listener) {
    this.application = application;
    this.listener = listener;
  }

  void start() {
    application.registerActivityLifecycleCallbacks(this);
  }

  void stop() {
    application.unregisterActivityLifecycleCallbacks(this);
    handler.removeCallbacksAndMessages(null);
  }

  @Override
  public void onActivityStarted(Activity activity) {
    startedCount++;
    handler.removeCallbacksAndMessages(null);
    reportChange();
  }

  @Override
  public void onActivityStopped(Activity activity) {
    // The activity may have started before this tracker.
    startedCount = Math.max(0, startedCount - 1);
    handler.postDelayed(this::reportChange, BACKGROUND_DELAY_MILLIS);
  }

  @Override
  public void onActivityCreated(Activity activity, @Nullable Bundle state) {}

  @Override
  public void onActivityResumed(Activity activity) {}

  @Override
  public void onActivityPaused(Activity activity) {}

  @Override
  public void onActivitySaveInstanceState(Activity activity, Bundle state) {}

  @Override
  public void onActivityDestroyed(Activity activity) {}

  private void reportChange() {
    if (foreground != (startedCount > 0)) {
      foreground = !foreground;
      listener.accept(foreground);
    }
  }
}
