package app.dunhollow.db.android;

import android.content.Context;
import android.os.Build;
import androidx.work.Constraints;
import androidx.work.ExistingPeriodicWorkPolicy;
import androidx.work.ExistingWorkPolicy;
import androidx.work.NetworkType;
import androidx.work.OneTimeWorkRequest;
import androidx.work.OutOfQuotaPolicy;
import androidx.work.PeriodicWorkRequest;
import androidx.work.WorkManager;
import androidx.work.Worker;
import androidx.work.WorkerParameters;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Syncs the device of {@link AndroidSync} once. That class schedules it, and an app may do so too.
 * WorkManager stores the name of this class.
 */
public final class SyncWorker extends Worker {
  static final String PERIODIC_WORK_NAME = "app.dunhollow.db.periodic-sync";
  static final String WORK_NAME = "app.dunhollow.db.sync";
  static final String URGENT_WORK_NAME = "app.dunhollow.db.push-sync";

  /** A group without hosts may find no peer for days, and must not drain the battery. */
  static final int MAX_ATTEMPT_COUNT = 4;

  private static final long PERIOD_HOURS = 4;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final CompletableFuture<Void> stopped = new CompletableFuture<>();

  /** Called by WorkManager. */
  public SyncWorker(Context context, WorkerParameters parameters) {
    super(context, parameters);
  }

  static void schedulePeriodicSync(Context context) {
    WorkManager.getInstance(context)
        .enqueueUniquePeriodicWork(
            PERIODIC_WORK_NAME,
            ExistingPeriodicWorkPolicy.KEEP,
            new PeriodicWorkRequest.Builder(SyncWorker.class, PERIOD_HOURS, TimeUnit.HOURS)
                .setInitialDelay(PERIOD_HOURS, TimeUnit.HOURS)
                .setConstraints(createConstraints())
                .build());
  }

  /** Replaces an earlier job, which may have synced before the change, or be in its backoff. */
  static void scheduleSync(Context context, boolean urgent) {
    OneTimeWorkRequest.Builder request =
        new OneTimeWorkRequest.Builder(SyncWorker.class).setConstraints(createConstraints());
    // On earlier versions, expedited work is a foreground service, which shows a notification.
    if (urgent && Build.VERSION.SDK_INT >= Build.VERSION_CODES.S) {
      request.setExpedited(OutOfQuotaPolicy.RUN_AS_NON_EXPEDITED_WORK_REQUEST);
    }
    WorkManager.getInstance(context)
        .enqueueUniqueWork(
            urgent ? URGENT_WORK_NAME : WORK_NAME, ExistingWorkPolicy.REPLACE, request.build());
  }

  @Override
  public Result doWork() {
    if (AndroidSync.getInstance().syncDevice(TIMEOUT, stopped)) {
      return Result.success();
    }
    return getRunAttemptCount() + 1 < MAX_ATTEMPT_COUNT ? Result.retry() : Result.failure();
  }

  @Override
  public void onStopped() {
    stopped.complete(null);
  }

  private static Constraints createConstraints() {
    return new Constraints.Builder().setRequiredNetworkType(NetworkType.CONNECTED).build();
  }
}
