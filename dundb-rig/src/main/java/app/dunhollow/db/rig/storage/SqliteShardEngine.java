package app.dunhollow.db.rig.storage;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.storage.GroupStore;
import app.dunhollow.db.server.host.RocksDbEngine;
import app.dunhollow.db.server.host.StorageEngine;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The alternative to {@link RocksDbEngine} that journal/host-storage-engine.md rejects: groups are
 * partitioned by id over SQLite files.
 */
final class SqliteShardEngine implements StorageEngine {
  private final List<SqliteShard> shards = new ArrayList<>();

  SqliteShardEngine(Path directory, int shardCount) {
    for (int index = 0; index < shardCount; index++) {
      shards.add(new SqliteShard(directory.resolve("shard-" + index + ".db")));
    }
  }

  @Override
  public GroupStore getStore(GroupId groupId) {
    return shards.get(Math.floorMod(groupId.bytes().byteAt(0), shards.size())).getStore(groupId);
  }

  @Override
  public long getGroupCount() {
    return shards.stream().mapToLong(SqliteShard::getGroupCount).sum();
  }

  @Override
  public void close() {
    shards.forEach(SqliteShard::close);
  }
}
