package app.dunhollow.db.android;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.robolectric.Shadows.shadowOf;

import android.app.Activity;
import android.app.Application;
import android.net.ConnectivityManager;
import android.net.LinkAddress;
import android.net.LinkProperties;
import android.net.Network;
import android.os.Build;
import android.os.Looper;
import androidx.work.NetworkType;
import androidx.work.WorkInfo.State;
import androidx.work.impl.model.WorkSpec;
import app.dunhollow.db.Device;
import app.dunhollow.db.Group;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.StorageException;
import java.io.File;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.After;
import org.junit.Rule;
import org.junit.Test;
import org.junit.rules.TemporaryFolder;
import org.junit.runner.RunWith;
import org.robolectric.Robolectric;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.RuntimeEnvironment;
import org.robolectric.android.controller.ActivityController;
import org.robolectric.annotation.Config;
import org.robolectric.shadows.ShadowNetwork;

/** Android's framework and WorkManager under Robolectric, with real and with recording devices. */
@RunWith(RobolectricTestRunner.class)
@Config(
    sdk = {26, 34},
    manifest = Config.NONE)
public class AndroidSyncTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String INSERT = "INSERT INTO notes VALUES (?)";

  @Rule public final TemporaryFolder directory = new TemporaryFolder();
  @Rule public final WorkManagerRule jobs = new WorkManagerRule();
  private final List<String> calls = new CopyOnWriteArrayList<>();
  private final List<Integer> listenerRowCounts = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> syncStarted = new CompletableFuture<>();
  private volatile CompletableFuture<Boolean> syncResult = CompletableFuture.completedFuture(true);
  private final Application application = RuntimeEnvironment.getApplication();
  private AndroidSync sync;
  private Device peer;

  @After
  public void closeAll() {
    if (sync != null) {
      sync.close();
    }
    if (peer != null) {
      peer.close();
    }
  }

  @Test
  public void pushOpensTheDeviceOfAStoppedAppAndFetchesTheRow() throws Exception {
    Group group = joinGroupAndRestartApp();
    group.execute(INSERT, "reminder");

    // A busy machine can need longer than a push may take.
    if (!CompletableFuture.supplyAsync(sync::handlePush).get()) {
      assertThat(jobs.runJob(SyncWorker.URGENT_WORK_NAME)).isEqualTo(State.SUCCEEDED);
    }

    assertThat(listenerRowCounts).endsWith(1);
    assertThat(new File(application.getNoBackupFilesDir(), "dundb/device.key")).exists();
  }

  @Test
  public void periodicJobOpensTheDeviceOfAStoppedAppAndFetchesTheRow() throws Exception {
    Group group = joinGroupAndRestartApp();
    group.execute(INSERT, "reminder");
    WorkSpec job = jobs.getJob(SyncWorker.PERIODIC_WORK_NAME);
    assertThat(job.constraints.getRequiredNetworkType()).isEqualTo(NetworkType.CONNECTED);

    assertThat(jobs.runJob(SyncWorker.PERIODIC_WORK_NAME)).isEqualTo(State.ENQUEUED);

    assertThat(listenerRowCounts).containsExactly(1);
  }

  @Test
  public void leavingTheAppSchedulesAJobThatDeliversItsWrites() throws Exception {
    Group group = joinGroupAndRestartApp();
    ActivityController<Activity> activity = Robolectric.buildActivity(Activity.class).setup();
    sync.getDevice().getGroup(group.getId()).execute(INSERT, "last");
    activity.pause().stop();
    passBackgroundDelay();
    restartApp();

    assertThat(jobs.runJob(SyncWorker.WORK_NAME)).isEqualTo(State.SUCCEEDED);

    assertThat(group.query("SELECT * FROM notes").rows()).hasSize(1);
  }

  @Test
  public void modeFollowsTheActivitiesButNotARotation() {
    installRecordingDevice().getDevice();
    assertThat(takeCalls()).containsExactly("setForeground[false]");

    ActivityController<Activity> first = Robolectric.buildActivity(Activity.class).setup();
    assertThat(takeCalls()).containsExactly("setForeground[true]");

    first.recreate();
    passBackgroundDelay();
    ActivityController<Activity> second = Robolectric.buildActivity(Activity.class).setup();
    first.pause().stop();
    passBackgroundDelay();
    assertThat(takeCalls()).isEmpty();

    second.pause().stop();
    passBackgroundDelay();
    assertThat(takeCalls()).containsExactly("setForeground[false]");
  }

  @Test
  public void deviceOpensOnlyOnDemandAndInThePresentMode() {
    installRecordingDevice();
    Robolectric.buildActivity(Activity.class).setup();
    getNetworkCallback().onAvailable(ShadowNetwork.newInstance(100));
    assertThat(takeCalls()).isEmpty();

    assertThat(sync.getDevice()).isSameAs(sync.getDevice());

    assertThat(takeCalls()).containsExactly("setForeground[true]");
  }

  @Test
  public void deviceRedialsOnlyAfterAChangeOfTheNetwork() throws Exception {
    installRecordingDevice().getDevice();
    takeCalls();
    ConnectivityManager.NetworkCallback callback = getNetworkCallback();
    Network initial = application.getSystemService(ConnectivityManager.class).getActiveNetwork();
    Network wifi = ShadowNetwork.newInstance(100);

    callback.onAvailable(initial);
    callback.onLinkPropertiesChanged(initial, createProperties(1));
    callback.onLinkPropertiesChanged(initial, createProperties(1, 2));
    assertThat(takeCalls()).isEmpty();

    callback.onAvailable(wifi);
    callback.onLinkPropertiesChanged(wifi, createProperties(3));
    assertThat(takeCalls()).containsExactly("notifyNetworkChanged");

    callback.onLinkPropertiesChanged(wifi, createProperties(4));
    assertThat(takeCalls()).containsExactly("notifyNetworkChanged");

    callback.onLost(wifi);
    callback.onAvailable(wifi);
    assertThat(takeCalls()).containsExactly("notifyNetworkChanged");
  }

  @Test
  @Config(sdk = 34)
  public void deviceRedialsWhenDozeUnblocksTheNetwork() {
    installRecordingDevice().getDevice();
    takeCalls();
    Network network = ShadowNetwork.newInstance(100);

    getNetworkCallback().onBlockedStatusChanged(network, false);
    getNetworkCallback().onBlockedStatusChanged(network, true);
    assertThat(takeCalls()).isEmpty();
    getNetworkCallback().onBlockedStatusChanged(network, false);

    assertThat(takeCalls()).containsExactly("notifyNetworkChanged");
  }

  @Test
  public void pushSchedulesAJobOnlyIfItsOwnSyncFails() throws Exception {
    installRecordingDevice();
    assertThat(CompletableFuture.supplyAsync(sync::handlePush).get()).isTrue();
    assertThat(jobs.listJobs(SyncWorker.URGENT_WORK_NAME)).isEmpty();

    syncResult = CompletableFuture.completedFuture(false);
    assertThat(CompletableFuture.supplyAsync(sync::handlePush).get()).isFalse();

    assertThat(jobs.getJob(SyncWorker.URGENT_WORK_NAME).expedited)
        .isEqualTo(Build.VERSION.SDK_INT == 34);
    syncResult = CompletableFuture.completedFuture(true);
    assertThat(jobs.runJob(SyncWorker.URGENT_WORK_NAME)).isEqualTo(State.SUCCEEDED);
  }

  @Test
  public void pushOnTheMainThreadOnlySchedulesAJob() throws Exception {
    assertThat(installRecordingDevice().handlePush()).isFalse();

    assertThat(takeCalls()).isEmpty();
    assertThat(jobs.runJob(SyncWorker.URGENT_WORK_NAME)).isEqualTo(State.SUCCEEDED);
  }

  @Test
  public void pushTokenIsStoredAndThenDeliveredByAJob() throws Exception {
    installRecordingDevice().setPushToken("token");

    assertThat(jobs.runJob(SyncWorker.WORK_NAME)).isEqualTo(State.SUCCEEDED);
    assertThat(takeCalls()).endsWith("setPushToken[token]", "syncOnceAsync[PT1M]");
  }

  @Test
  public void workerRetriesAFailedOpenAndGivesUpOnAFailingSync() throws Exception {
    AtomicBoolean diskFull = new AtomicBoolean(true);
    sync =
        AndroidSync.installWith(
            application,
            () -> {
              if (diskFull.getAndSet(false)) {
                throw StorageException.forFullDisk("The test disk is full", null);
              }
              return createRecordingDevice();
            });
    sync.requestSync();
    assertThat(jobs.runJob(SyncWorker.WORK_NAME)).isEqualTo(State.ENQUEUED);
    assertThat(jobs.runJob(SyncWorker.WORK_NAME)).isEqualTo(State.SUCCEEDED);

    syncResult = CompletableFuture.completedFuture(false);
    sync.requestSync();
    for (int attempt = 1; attempt < SyncWorker.MAX_ATTEMPT_COUNT; attempt++) {
      assertThat(jobs.runJob(SyncWorker.WORK_NAME)).isEqualTo(State.ENQUEUED);
    }
    assertThat(jobs.runJob(SyncWorker.WORK_NAME)).isEqualTo(State.FAILED);
  }

  @Test
  public void stoppedWorkerEndsItsSync() throws Exception {
    syncResult = new CompletableFuture<>();
    installRecordingDevice().requestSync();
    var unused = jobs.startJob(SyncWorker.WORK_NAME);
    syncStarted.get(30, TimeUnit.SECONDS);

    jobs.cancelJob(SyncWorker.WORK_NAME);

    assertThat(syncResult.get(30, TimeUnit.SECONDS)).isFalse();
  }

  @Test
  public void processHasOneInstanceUntilItIsClosed() {
    assertThatThrownBy(AndroidSync::getInstance).hasMessageContaining("Application.onCreate");
    installRecordingDevice().getDevice();
    assertThat(AndroidSync.getInstance()).isSameAs(sync);
    assertThatThrownBy(this::installRecordingDevice).isInstanceOf(InvalidRequestException.class);

    sync.close();
    Robolectric.buildActivity(Activity.class).setup();

    assertThat(takeCalls()).containsExactly("setForeground[false]", "close");
    assertThat(listNetworkCallbacks()).isEmpty();
    assertThatThrownBy(sync::getDevice).isInstanceOf(InvalidRequestException.class);
  }

  /** Returns the peer's side of the group. */
  private Group joinGroupAndRestartApp() {
    peer = Device.builder(directory.getRoot().toPath()).listen("127.0.0.1:0").open();
    Group group =
        peer.createGroup("Family", List.of("CREATE TABLE notes (id TEXT PRIMARY KEY NOT NULL)"));
    restartApp();
    sync.getDevice().joinGroup(group.createInvitation().text()).awaitWritable(TIMEOUT);
    restartApp();
    return group;
  }

  private void restartApp() {
    if (sync != null) {
      sync.close();
    }
    sync = AndroidSync.install(application, builder -> builder.localSharing(false));
    sync.setSyncListener(
        device ->
            listenerRowCounts.add(
                device.getGroups().get(0).query("SELECT * FROM notes").rows().size()));
  }

  private AndroidSync installRecordingDevice() {
    sync = AndroidSync.installWith(application, this::createRecordingDevice);
    return sync;
  }

  private Device createRecordingDevice() {
    return (Device)
        Proxy.newProxyInstance(
            Device.class.getClassLoader(),
            new Class<?>[] {Device.class},
            (proxy, method, arguments) -> {
              calls.add(method.getName() + (arguments == null ? "" : Arrays.toString(arguments)));
              if (!method.getName().equals("syncOnceAsync")) {
                return null;
              }
              syncStarted.complete(null);
              return syncResult;
            });
  }

  private List<String> takeCalls() {
    List<String> taken = List.copyOf(calls);
    calls.clear();
    return taken;
  }

  private ConnectivityManager.NetworkCallback getNetworkCallback() {
    assertThat(listNetworkCallbacks()).hasSize(1);
    return listNetworkCallbacks().get(0);
  }

  private List<ConnectivityManager.NetworkCallback> listNetworkCallbacks() {
    return List.copyOf(
        shadowOf(application.getSystemService(ConnectivityManager.class)).getNetworkCallbacks());
  }

  /** Each address is in the range that RFC 5737 reserves for documentation. */
  private static LinkProperties createProperties(int... hostNumbers) throws Exception {
    LinkProperties properties = new LinkProperties();
    for (int number : hostNumbers) {
      InetAddress address = InetAddress.getByAddress(new byte[] {(byte) 192, 0, 2, (byte) number});
      properties.addLinkAddress(new LinkAddress(address, 24));
    }
    return properties;
  }

  private static void passBackgroundDelay() {
    shadowOf(Looper.getMainLooper())
        .idleFor(Duration.ofMillis(ForegroundTracker.BACKGROUND_DELAY_MILLIS));
  }
}
