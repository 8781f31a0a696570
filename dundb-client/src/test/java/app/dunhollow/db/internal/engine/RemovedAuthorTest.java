package app.dunhollow.db.internal.engine;

import static org.assertj.core.api.Assertions.assertThat;

import app.dunhollow.db.Role;
import org.junit.jupiter.api.Test;

/** A writer's UPDATE attests the INSERT of a member that is removed later. */
class RemovedAuthorTest extends VirtualGroupFixture {
  @Test
  void firstReaderDeliversTheInsertThatAnEarlierUpdateFollows() {
    TestDevice author = joinGroup();
    TestDevice holder = joinGroup();
    String holderId = holder.engine.getStatus().memberId();
    founder.stop();
    author.execute("INSERT INTO items (id, amount) VALUES ('gas', '1')");
    scheduler.advanceTime(30_000);
    writer.execute("UPDATE items SET amount = '2' WHERE id = 'gas'");
    scheduler.advanceTime(30_000);
    writer.stop();
    author.stop();

    holder.stop();
    founder.start();
    founder.engine.getMembership().changeRole(holderId, Role.READER);
    founder.engine.getMembership().removeDevice(() -> author.identity.getId());
    holder.start();
    scheduler.advanceTime(120_000);

    assertThat(founder.queryColumn(SELECT_ITEMS)).containsExactly("gas=2", "rent=amount-10");
  }
}
