package app.dunhollow.db.transport.discovery;

import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.core.net.Address;
import app.dunhollow.db.core.runtime.DaemonThreads;
import app.dunhollow.db.transport.socket.LocalInterfaces;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import javax.jmdns.JmDNS;
import javax.jmdns.ServiceEvent;
import javax.jmdns.ServiceInfo;
import javax.jmdns.ServiceListener;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Announces one machine by mDNS and finds its peers. An announcement is only a hint: the handshake
 * authenticates whatever answers at its address. Calls to JmDNS block, so they have their own
 * thread.
 */
public final class LanDiscovery implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LanDiscovery.class);
  private static final String SERVICE_TYPE = "_dundb._tcp.local.";
  private static final int QUERY_INTERVAL_SECONDS = 4;
  private static final ThreadFactory CLOSE_THREADS =
      DaemonThreads.createFactory("dundb-discovery-close");

  private final ScheduledExecutorService executor =
      new ScheduledThreadPoolExecutor(
          1,
          DaemonThreads.createFactory("dundb-discovery"),
          new ThreadPoolExecutor.DiscardPolicy());
  private final Announcements announcements = new Announcements();
  private final List<JmDNS> responders = new ArrayList<>();
  private final Listener listener = new Listener();
  private final Random random = new SecureRandom();
  private final MachineId localId;
  private final InetSocketAddress listenAddress;
  private final Future<?> matching;
  private int unansweredSeconds;

  /** Starts discovery. Each function is called about once a second. */
  public LanDiscovery(
      MachineId localId,
      InetSocketAddress listenAddress,
      Supplier<Set<MachineId>> peers,
      BooleanSupplier hasUnansweredDial,
      BiConsumer<MachineId, Address> onDiscovered) {
    this.localId = localId;
    this.listenAddress = listenAddress;
    matching =
        executor.scheduleWithFixedDelay(
            () -> {
              announcements.reportMatches(Set.copyOf(peers.get()), onDiscovered);
              repeatQueryIfDue(hasUnansweredDial.getAsBoolean());
            },
            1,
            1,
            TimeUnit.SECONDS);
    restart();
  }

  /** Announces a new name on the present interfaces, and forgets the previous network. */
  public void restart() {
    executor.execute(
        () -> {
          closeResponders();
          LocalInterfaces.expandWildcard(listenAddress.getAddress()).forEach(this::startResponder);
        });
  }

  /** Withdraws the announcement in the background. */
  @Override
  public void close() {
    matching.cancel(false);
    executor.execute(this::closeResponders);
    executor.shutdown();
  }

  /** The network may have lost the earlier queries. JmDNS queries only for a new listener. */
  private void repeatQueryIfDue(boolean hasUnansweredDial) {
    unansweredSeconds = hasUnansweredDial ? unansweredSeconds + 1 : 0;
    if (unansweredSeconds == QUERY_INTERVAL_SECONDS) {
      unansweredSeconds = 0;
      for (JmDNS responder : responders) {
        responder.removeServiceListener(SERVICE_TYPE, listener);
        responder.addServiceListener(SERVICE_TYPE, listener);
      }
    }
  }

  private void startResponder(InetAddress interfaceAddress) {
    // The name also replaces the host name, which often identifies the owner.
    String name = Announcements.generateName(localId, random);
    try {
      JmDNS responder =
          JmDNS.create(InetAddress.getByAddress(name, interfaceAddress.getAddress()), name);
      responders.add(responder);
      responder.addServiceListener(SERVICE_TYPE, listener);
      responder.registerService(
          ServiceInfo.create(
              SERVICE_TYPE, name, listenAddress.getPort(), 0, 0, Map.of("txtvers", "1")));
    } catch (IOException e) {
      LOG.warn("LAN discovery is unavailable on {}: {}", interfaceAddress, e.getMessage());
    }
  }

  private void closeResponders() {
    for (JmDNS responder : responders) {
      responder.removeServiceListener(SERVICE_TYPE, listener);
      // Closing blocks for 10 s if the responder's address no longer exists.
      CLOSE_THREADS.newThread(() -> closeResponder(responder)).start();
    }
    responders.clear();
    announcements.clear();
  }

  private static void closeResponder(JmDNS responder) {
    try {
      responder.close();
    } catch (IOException e) {
      LOG.debug("Cannot close an mDNS socket", e);
    }
  }

  private final class Listener implements ServiceListener {
    @Override
    public void serviceAdded(ServiceEvent event) {
      event.getDNS().requestServiceInfo(event.getType(), event.getName(), 1);
    }

    @Override
    public void serviceRemoved(ServiceEvent event) {
      announcements.removeAnnouncement(event.getName());
    }

    @Override
    public void serviceResolved(ServiceEvent event) {
      InetAddress[] addresses = event.getInfo().getInet4Addresses();
      if (addresses.length > 0) {
        announcements.addAnnouncement(
            event.getName(),
            Address.parse(addresses[0].getHostAddress() + ":" + event.getInfo().getPort()));
      }
    }
  }
}
