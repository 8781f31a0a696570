package app.dunhollow.db.rig.checker;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The events of one fault test by type, and the questions about faults that the checks ask. */
final class History {
  private final Map<Class<?>, List<Event>> eventsByType;
  private final Map<String, List<Event.DiskLoss>> diskLossesByDevice;

  History(List<Event> events) {
    eventsByType = events.stream().collect(Collectors.groupingBy(Event::getClass));
    diskLossesByDevice =
        streamEvents(Event.DiskLoss.class)
            .sorted(Comparator.comparingLong(Event.DiskLoss::timeMicros).reversed())
            .collect(Collectors.groupingBy(Event.DiskLoss::device));
  }

  <T extends Event> Stream<T> streamEvents(Class<T> type) {
    return eventsByType.getOrDefault(type, List.of()).stream().map(type::cast);
  }

  /** Returns the latest first. */
  List<Event.DiskLoss> getDiskLosses(String device) {
    return diskLossesByDevice.getOrDefault(device, List.of());
  }

  /** Returns whether {@code call} had succeeded on the disk that its device has at that time. */
  boolean isOnDisk(Call call, long timeMicros) {
    long diskMicros = timeMicros;
    for (Event.DiskLoss loss : getDiskLosses(call.device())) {
      if (call.endMicros() < loss.timeMicros() && loss.timeMicros() <= diskMicros) {
        diskMicros = loss.backupMicros();
      }
    }
    return call.hasSucceeded() && call.endMicros() <= diskMicros;
  }

  /** Returns whether the device was killed or paused during any part of {@code call}. */
  boolean overlapsOutage(Call call) {
    return streamEvents(Event.Fault.class)
        .anyMatch(
            fault ->
                fault.unresponsive()
                    && fault.startMicros() <= call.endMicros()
                    && call.startMicros() <= fault.endMicros()
                    && fault.machines().contains(call.device()));
  }
}
