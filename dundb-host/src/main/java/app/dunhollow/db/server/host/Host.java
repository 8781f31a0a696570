package app.dunhollow.db.server.host;

import static java.util.Objects.requireNonNull;

import app.dunhollow.db.core.attachment.FileAttachmentDisk;
import app.dunhollow.db.core.files.DataDirectory;
import app.dunhollow.db.core.files.RestoreDetector;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.Clock;
import app.dunhollow.db.core.runtime.Environment;
import app.dunhollow.db.core.runtime.ResourceStack;
import app.dunhollow.db.core.runtime.ThreadPoolScheduler;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.fleet.HostList;
import app.dunhollow.db.server.attachment.ObjectBucket;
import app.dunhollow.db.server.push.PushReceiver;
import app.dunhollow.db.transport.SocketTransport;
import app.dunhollow.db.transport.session.SessionNetwork;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An always-on replica of many groups, on real sockets and disks. It holds no content key. */
public final class Host implements MeterBinder, AutoCloseable {
  private static final int DATA_FORMAT_VERSION = 1;

  /** From the first erased commit on. Earlier releases would take the erased ranges for damage. */
  private static final int COMPACTED_FORMAT_VERSION = 2;

  /** More than one per core, because a read that misses the caches blocks its worker. */
  private static final int MAX_WORKER_COUNT =
      Math.max(16, 4 * Runtime.getRuntime().availableProcessors());

  /** A refill keeps these threads busy, and must leave a core to the network threads. */
  private static final int BACKGROUND_THREAD_COUNT =
      Math.max(1, Runtime.getRuntime().availableProcessors() - 1);

  /** Attachments leave this much of the disk to the logs. */
  private static final long LOG_RESERVE_BYTES = 2L << 30;

  private final ResourceStack resources = new ResourceStack();

  private final RocksDbEngine storage;
  private final SocketTransport transport;
  private final HostService service;
  private final long lossMillis;
  private final WorkerPool scheduler;

  /**
   * Starts a host.
   *
   * @throws InvalidRequestException if its key is not in the host list, or if its port or its data
   *     directory is in use
   */
  public Host(HostOptions options) {
    this(options, null);
  }

  /**
   * Starts a host that moves its attachments into {@code bucket}, which the caller closes later.
   */
  public Host(HostOptions options, @Nullable ObjectBucket bucket) {
    HostListFiles listFiles = new HostListFiles(options.dataDirectory(), options.key().getId());
    SocketTransport.Builder transportBuilder =
        configureTransport(
            options, listFiles.selectListenAddress(options.hostList(), options.listenAddress()));
    try {
      DataDirectory directory = openDirectory(options.dataDirectory());
      resources.addResource(directory);
      HostList hostList = listFiles.readNewestList(options.hostList());
      listFiles.saveList(hostList);
      Path storageDirectory = directory.getPath().resolve("groups");
      storage = new RocksDbEngine(storageDirectory);
      resources.addResource(storage);
      storage.setCompactionListener(() -> directory.raiseVersion(COMPACTED_FORMAT_VERSION));
      // After the engine, whose recovery can record a loss.
      long startMillis = Clock.SYSTEM.getWallMillis();
      lossMillis = RestoreDetector.readLossMillis(storageDirectory, startMillis, startMillis);
      resources.addResource(() -> RestoreDetector.recordStop(storageDirectory));
      scheduler = new WorkerPool(MAX_WORKER_COUNT, BACKGROUND_THREAD_COUNT);
      resources.addResource(scheduler);
      ThreadPoolScheduler writer = new ThreadPoolScheduler(1);
      resources.addResource(writer);
      transport = transportBuilder.forHost().open();
      resources.addResource(transport);
      Environment environment = Environment.forProduction(scheduler);
      SessionNetwork network = transport.getNetwork();
      network.followPeerModes();
      scheduler.sendOnWorkers(network.getScheduler());
      Machine machine =
          new Machine(options.key(), environment, network)
              .withDiskCreatedAt(lossMillis)
              .withFeatures(options.features());
      service =
          new HostService(
              machine,
              hostList,
              storage,
              writer,
              new LoadSignals(
                  this::getQueueDelayMillis,
                  transport::countUnsentBytes,
                  Runtime.getRuntime().availableProcessors(),
                  new CpuUtilization()),
              listFiles::saveList);
      service.startUsageScans();
      HostList lastListed = listFiles.readLastListed();
      if (lastListed != null) {
        service.setLastListed(lastListed);
      }
      ThreadPoolScheduler attachmentThreads = new ThreadPoolScheduler(MAX_WORKER_COUNT);
      resources.addResource(attachmentThreads);
      service.startAttachments(
          machine,
          new FileAttachmentDisk(directory.getPath().resolve("attachments"), LOG_RESERVE_BYTES),
          bucket,
          attachmentThreads);
      network.setHandshakeAdmission(service.getHandshakeAdmission());
      resources.addResource(() -> service.closeReplicas().join());
      resources.addResource(network);
    } catch (RuntimeException e) {
      long usableBytes = options.dataDirectory().toFile().getUsableSpace();
      resources.close();
      throw Files.isDirectory(options.dataDirectory()) ? classifyFailure(e, usableBytes) : e;
    }
  }

  /** An {@link IOException} has no error number, so the volume's space identifies a full disk. */
  static RuntimeException classifyFailure(RuntimeException failure, long usableBytes) {
    return failure instanceof StorageException
            && failure.getCause() instanceof IOException
            && usableBytes == 0
        ? StorageException.forFullDisk(String.valueOf(failure.getMessage()), failure.getCause())
        : failure;
  }

  public Address getListenAddress() {
    return requireNonNull(transport.getListenAddress());
  }

  /** Starts to wake devices through {@code receiver}. Call it before {@link #bindTo}. */
  public void setPushReceiver(PushReceiver receiver) {
    service.setPushReceiver(receiver);
  }

  /** See {@link HostService#isReady}. */
  public boolean isReady() {
    return service.isReady();
  }

  /** Completes with a storage failure after which this host stores nothing until it restarts. */
  public CompletableFuture<StorageException> whenFailed() {
    return storage.whenFailed();
  }

  static DataDirectory openDirectory(Path path) {
    return DataDirectory.open(path, "host", DATA_FORMAT_VERSION, COMPACTED_FORMAT_VERSION);
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    service.bindTo(registry);
    Gauge.builder("dundb.disk.intact.since.seconds", () -> lossMillis / 1_000.0)
        .description(
            "Unix time at which the data directory was last found empty, restored or damaged")
        .register(registry);
    Gauge.builder("dundb.disk.available.bytes", storage.getHostStore()::getFreeBytes)
        .description("Free space beyond the reserve; at 0 the host refuses commits")
        .register(registry);
    Gauge.builder("dundb.disk.used.bytes", storage::countFileBytes)
        .description("Size of RocksDB's files")
        .register(registry);
    Gauge.builder("dundb.connections", transport.getNetwork()::countSessions)
        .description("Open sessions")
        .register(registry);
    Gauge.builder("dundb.worker.queue.depth", scheduler::getQueueDepth)
        .description("Groups that wait for a worker thread")
        .register(registry);
  }

  @Override
  public void close() {
    resources.close();
  }

  private long getQueueDelayMillis() {
    return Math.max(scheduler.getQueueDelayMillis(), transport.getQueueDelayMillis());
  }

  private static SocketTransport.Builder configureTransport(
      HostOptions options, Address listenAddress) {
    SocketTransport.Builder builder = SocketTransport.builder(options.key()).listen(listenAddress);
    return options.proxyUri() == null ? builder : builder.proxy(options.proxyUri());
  }
}
