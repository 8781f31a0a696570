package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.replication.Machine;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rebuilds of a file with intact bytes, some of whose pages cannot be read. */
class ReadFailureTest extends VirtualGroupFixture {
  @BeforeEach
  void writeOffline() {
    founder.stop();
    writer.execute("CREATE LOCAL TABLE drafts (body TEXT)");
    writer.execute("INSERT INTO drafts VALUES ('draft')");
    writer.execute("INSERT INTO files VALUES ('large', randomblob(400000))");
    writer.execute("INSERT INTO items (id, amount) VALUES ('unsent', '1')");
    writer.stop();
  }

  @Test
  void outageOfTheDiskChangesNothing() throws Exception {
    byte[] content = Files.readAllBytes(writer.file);

    for (int attempt = 0; attempt < 3; attempt++) {
      assertRebuildFails(pageNumber -> pageNumber > 40);
      scheduler.advanceTime(600_000);
    }

    assertThat(writer.file).hasBinaryContent(content);
    rebuildFile(pageNumber -> false);
    assertUnsentWritesAreDelivered();
    assertThat(writer.queryColumn("SELECT body FROM drafts")).containsExactly("draft");
  }

  /** To SQLite, a page of the copy whose read fails is like a zeroed one. */
  @Test
  void failedReadOfTheCopyLosesNoRow() throws Exception {
    long pageNumber = writer.findRootPage("drafts");
    AtomicBoolean failsRead = new AtomicBoolean(true);
    GroupFileCopier copier =
        new GroupFileCopier(writer.file, environment) {
          @Override
          boolean tryCopyDatabase(Path target) {
            return false;
          }

          @Override
          List<Long> copyReadablePages(Path target) throws IOException {
            List<Long> unreadableOffsets = super.copyReadablePages(target);
            if (failsRead.getAndSet(false)) {
              zeroPage(target, pageNumber);
            }
            return unreadableOffsets;
          }
        };

    assertThatThrownBy(() -> rebuildWithCopier(copier)).hasMessageContaining("Reads fail");
    rebuildWithCopier(copier);

    assertUnsentWritesAreDelivered();
    assertThat(writer.queryColumn("SELECT body FROM drafts")).containsExactly("draft");
  }

  @Test
  void badSectorOfAReplicatedTableIsRepairedAtOnce() throws Exception {
    long badPage = writer.findRootPage("items");

    rebuildFile(pageNumber -> pageNumber == badPage);

    assertUnsentWritesAreDelivered();
    assertThat(directory).isDirectoryNotContaining("glob:**-damaged-*");
  }

  @Test
  void badSectorOfALocalTableIsGivenUpAfterATimeout() throws Exception {
    long badPage = writer.findRootPage("drafts");

    assertRebuildFails(pageNumber -> pageNumber == badPage);
    scheduler.advanceTime(100_000);
    assertRebuildFails(pageNumber -> pageNumber == badPage);
    scheduler.advanceTime(30_000);
    rebuildFile(pageNumber -> pageNumber == badPage);

    assertUnsentWritesAreDelivered();
    assertThat(directory).isDirectoryContaining("glob:**-damaged-*");
  }

  private void assertUnsentWritesAreDelivered() {
    writer.start();
    founder.start();
    scheduler.advanceTime(120_000);
    assertAllDevicesHave("rent=amount-10", "unsent=1");
    assertThat(founder.queryColumn("SELECT length(content) FROM files")).containsExactly(400_000L);
  }

  private void assertRebuildFails(LongPredicate isUnreadable) {
    assertThatThrownBy(() -> rebuildFile(isUnreadable))
        .isInstanceOf(StorageException.class)
        .hasMessageContaining("Reads fail");
  }

  private void rebuildFile(LongPredicate isUnreadable) {
    rebuildWithCopier(createCopier(isUnreadable));
  }

  private GroupFileCopier createCopier(LongPredicate isUnreadable) {
    return new GroupFileCopier(writer.file, environment) {
      @Override
      boolean tryCopyDatabase(Path target) {
        return false;
      }

      @Override
      byte[] readPage(FileChannel source, long offset) throws IOException {
        if (isUnreadable.test(offset / PAGE_BYTES + 1)) {
          throw new IOException("Input/output error");
        }
        return super.readPage(source, offset);
      }
    };
  }

  private void rebuildWithCopier(GroupFileCopier copier) {
    Machine machine =
        new Machine(
            writer.identity,
            environment,
            writer.transport.startProcess(writer.identity, environment));
    try {
      new GroupFileRebuilder(machine, founding.getGroupId(), writer.file, copier).rebuildFile();
    } finally {
      writer.transport.killProcess();
    }
  }
}
