package app.dunhollow.db.server.attachment;

import app.dunhollow.db.core.attachment.AttachmentId;
import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.runtime.Scheduler;
import app.dunhollow.db.replication.attachment.AttachmentEntry;
import app.dunhollow.db.replication.attachment.AttachmentFile;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Reads every stored segment in turn, so that damage is repaired while other copies are intact. */
final class AttachmentScrubber {
  private static final long FIRST_DELAY_MILLIS = TimeUnit.HOURS.toMillis(1);
  private static final long PASS_DELAY_MILLIS = TimeUnit.DAYS.toMillis(7);

  /** With the next delay, at most 20 MiB a second. */
  private static final int SEGMENTS_PER_STEP = 32;

  private static final long STEP_DELAY_MILLIS = 100;

  private final AttachmentService service;
  private final Scheduler scheduler;

  /** One step runs at a time, and owns these fields. */
  private final Deque<GroupId> groupIds = new ArrayDeque<>();

  private final Deque<AttachmentId> ids = new ArrayDeque<>();
  private int segmentIndex;

  AttachmentScrubber(AttachmentService service, Scheduler scheduler) {
    this.service = service;
    this.scheduler = scheduler;
  }

  void scheduleFirstPass() {
    scheduleStep(FIRST_DELAY_MILLIS, this::startPass);
  }

  private void startPass() {
    List<GroupId> all = service.getDisk().listGroups();
    // A host that restarts often still reaches every group.
    if (!all.isEmpty()) {
      Collections.rotate(all, service.getMachine().environment().random().nextInt(all.size()));
    }
    groupIds.addAll(all);
    startGroup();
  }

  private void startGroup() {
    GroupId groupId = groupIds.poll();
    if (groupId == null) {
      scheduleStep(PASS_DELAY_MILLIS, this::startPass);
      return;
    }
    ids.clear();
    segmentIndex = 0;
    service.getRepair().syncWithRecordedHosts(List.of(groupId).iterator());
    service.runInGroup(
        groupId,
        group -> {
          group.getIndex().listEntries().stream()
              .filter(AttachmentEntry::isComplete)
              .forEach(entry -> ids.add(entry.id()));
          verifySegments(group);
        },
        this::scheduleNextGroup);
  }

  private void verifySegments(HostedAttachments group) {
    for (int count = 0; count < SEGMENTS_PER_STEP && !ids.isEmpty(); ) {
      try (AttachmentFile file = group.getIndex().openFile(ids.element())) {
        int segmentCount = file.getId().getSegmentCount();
        for (; count < SEGMENTS_PER_STEP && segmentIndex < segmentCount; count++) {
          file.readSegment(segmentIndex++);
        }
        if (segmentIndex == segmentCount) {
          ids.remove();
          segmentIndex = 0;
        }
      }
    }
    if (ids.isEmpty()) {
      scheduleNextGroup();
    } else {
      scheduleStep(
          STEP_DELAY_MILLIS,
          () ->
              service.runInGroup(
                  group.getGroupId(), this::verifySegments, this::scheduleNextGroup));
    }
  }

  private void scheduleNextGroup() {
    scheduleStep(STEP_DELAY_MILLIS, this::startGroup);
  }

  private void scheduleStep(long delayMillis, Runnable step) {
    scheduler.schedule(delayMillis, () -> scheduler.execute(step));
  }
}
