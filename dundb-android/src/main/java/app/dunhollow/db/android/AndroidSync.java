package app.dunhollow.db.android;

import android.app.Application;
import android.os.Looper;
import app.dunhollow.db.Device;
import app.dunhollow.db.DeviceBuilder;
import app.dunhollow.db.error.DunDbException;
import app.dunhollow.db.error.InvalidRequestException;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one {@link Device} of an Android app. It follows the app's activities and the default
 * network, and syncs in WorkManager's jobs and after a push. All methods are thread-safe.
 *
 * <pre>{@code
 * // In Application.onCreate:
 * AndroidSync.install(this, builder -> builder.relay("relay.example.org:7400"))
 *     .setSyncListener(device -> showDueReminders(device));
 *
 * // On a background thread:
 * Device device = AndroidSync.getInstance().getDevice();
 * }</pre>
 */
public final class AndroidSync implements AutoCloseable {
  /** FCM gives {@code onMessageReceived} about 10 s, which must also cover the listener. */
  private static final Duration PUSH_TIMEOUT = Duration.ofSeconds(7);

  private static final Logger LOG = LoggerFactory.getLogger(AndroidSync.class);
  private static @Nullable AndroidSync instance;

  private final Application application;
  private final Supplier<Device> openDevice;
  private final ForegroundTracker foregroundTracker;
  private final NetworkTracker networkTracker;

  /** Held while the device opens or closes. The main thread takes only this object's monitor. */
  private final Object openLock = new Object();

  private volatile @Nullable Device device;
  private volatile Consumer<Device> syncListener = synced -> {};
  private boolean closed;
  private boolean foreground;

  private AndroidSync(Application application, Supplier<Device> openDevice) {
    this.application = application;
    this.openDevice = openDevice;
    foregroundTracker = new ForegroundTracker(application, this::setForeground);
    networkTracker = new NetworkTracker(application, this::notifyNetworkChanged);
  }

  /**
   * Like {@link #install(Application, Path, Consumer)}, with the directory {@code dundb} in {@link
   * Application#getNoBackupFilesDir}.
   */
  public static AndroidSync install(Application application, Consumer<DeviceBuilder> configure) {
    return install(
        application, new File(application.getNoBackupFilesDir(), "dundb").toPath(), configure);
  }

  /**
   * Call it in {@link Application#onCreate} of the app's main process, so that it precedes every
   * activity and job. It does not open the device.
   *
   * @param configure sets the options when the device opens
   * @throws InvalidRequestException if this process already has an instance
   */
  public static AndroidSync install(
      Application application, Path dataDirectory, Consumer<DeviceBuilder> configure) {
    return installWith(
        application,
        () -> {
          DeviceBuilder builder = Device.builder(dataDirectory);
          configure.accept(builder);
          return builder.open();
        });
  }

  static synchronized AndroidSync installWith(
      Application application, Supplier<Device> openDevice) {
    if (instance != null) {
      throw new InvalidRequestException("AndroidSync.install has already been called");
    }
    SyncWorker.schedulePeriodicSync(application);
    AndroidSync installed = new AndroidSync(application, openDevice);
    installed.networkTracker.start();
    installed.foregroundTracker.start();
    instance = installed;
    return installed;
  }

  /**
   * Returns the result of {@link #install}.
   *
   * @throws InvalidRequestException before that call, and after {@link #close}
   */
  public static synchronized AndroidSync getInstance() {
    if (instance == null) {
      throw new InvalidRequestException("Call AndroidSync.install in Application.onCreate");
    }
    return instance;
  }

  /**
   * Returns the device. The first call opens it, which blocks; after a failure, the next call tries
   * again. Do not close the result.
   */
  public Device getDevice() {
    synchronized (openLock) {
      if (closed) {
        throw new InvalidRequestException("This AndroidSync is closed");
      }
      Device opened = device;
      if (opened == null) {
        opened = openDevice.get();
        synchronized (this) {
          opened.setForeground(foreground);
          device = opened;
        }
      }
      return opened;
    }
  }

  /**
   * Sets what runs on a background thread after the sync of each push and job, also if some group
   * could not sync. A push carries no data, so this is where the app shows its notifications.
   */
  public void setSyncListener(Consumer<Device> listener) {
    syncListener = listener;
  }

  /**
   * Calls {@link Device#setPushToken}, and schedules a job that delivers {@code token} even if the
   * app is stopped. Call it from {@code FirebaseMessagingService.onNewToken}. It blocks.
   */
  public void setPushToken(String token) {
    getDevice().setPushToken(token);
    requestSync();
  }

  /**
   * Call it from {@code FirebaseMessagingService.onMessageReceived}. It syncs on the calling thread
   * for up to 7 s, because Doze lets the app use the network then, but may defer a job. If that
   * sync does not end, and on the main thread, it schedules an urgent job.
   *
   * @return whether every group has synced
   */
  public boolean handlePush() {
    boolean synced =
        !Looper.getMainLooper().isCurrentThread()
            && syncDevice(PUSH_TIMEOUT, new CompletableFuture<>());
    if (!synced) {
      SyncWorker.scheduleSync(application, /* urgent= */ true);
    }
    return synced;
  }

  /** Schedules a job that syncs once a network is available. Call it after a background write. */
  public void requestSync() {
    SyncWorker.scheduleSync(application, /* urgent= */ false);
  }

  /**
   * Closes the device, and allows another {@link #install}. An app need not call it. Scheduled jobs
   * stay.
   */
  @Override
  public void close() {
    synchronized (openLock) {
      if (closed) {
        return;
      }
      closed = true;
      foregroundTracker.stop();
      networkTracker.stop();
      Device opened = device;
      device = null;
      if (opened != null) {
        opened.close();
      }
      removeInstance();
    }
  }

  /** Returns whether every group has synced before {@code timeout} and {@code stopped}. */
  boolean syncDevice(Duration timeout, CompletableFuture<?> stopped) {
    Device opened;
    boolean synced;
    try {
      opened = getDevice();
      CompletableFuture<Boolean> result = opened.syncOnceAsync(timeout);
      var unused = stopped.thenRun(() -> result.complete(false));
      synced = result.join();
    } catch (DunDbException e) {
      LOG.warn("Cannot sync in the background", e);
      return false;
    }
    syncListener.accept(opened);
    return synced;
  }

  private static synchronized void removeInstance() {
    instance = null;
  }

  private synchronized void setForeground(boolean newForeground) {
    foreground = newForeground;
    Device opened = device;
    if (opened != null) {
      opened.setForeground(newForeground);
      if (!newForeground) {
        // Android may freeze the process before its last writes have left.
        requestSync();
      }
    }
  }

  private void notifyNetworkChanged() {
    Device opened = device;
    if (opened != null) {
      opened.notifyNetworkChanged();
    }
  }
}
