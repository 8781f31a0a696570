package app.dunhollow.db.internal.account;

import app.dunhollow.db.core.id.GroupId;
import app.dunhollow.db.core.id.MachineId;
import app.dunhollow.db.replication.membership.wire.AccountFile;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The durable state of a device's account, apart from its directory. Thread-safe. */
public final class AccountStore {
  private final Consumer<AccountFile> writer;
  private volatile AccountFile content;

  /** {@code writer} makes its argument durable, or throws. */
  public AccountStore(AccountFile content, Consumer<AccountFile> writer) {
    this.content = content;
    this.writer = writer;
  }

  /** Returns whether {@code groupId} is a directory, which the app does not see. */
  public boolean isDirectory(GroupId groupId) {
    AccountFile present = content;
    return present.getDirectoryId().equals(groupId.bytes())
        || present.getFormerDirectoryIdsList().contains(groupId.bytes());
  }

  AccountFile getContent() {
    return content;
  }

  @Nullable GroupId findDirectoryId() {
    ByteString id = content.getDirectoryId();
    return id.isEmpty() ? null : new GroupId(id);
  }

  synchronized void updateContent(Consumer<AccountFile.Builder> update) {
    AccountFile.Builder builder = content.toBuilder();
    update.accept(builder);
    AccountFile updated = builder.build();
    if (!updated.equals(content)) {
      writer.accept(updated);
      content = updated;
    }
  }

  /** Discards the state of the present account, whose directory becomes a former one. */
  void switchDirectory(@Nullable GroupId directoryId, ByteString encryptedKey) {
    ByteString newId = directoryId == null ? ByteString.EMPTY : directoryId.bytes();
    updateContent(
        file -> {
          Set<ByteString> formerIds = new LinkedHashSet<>(file.getFormerDirectoryIdsList());
          formerIds.add(file.getDirectoryId());
          formerIds.remove(ByteString.EMPTY);
          formerIds.remove(newId);
          file.clear()
              .setDirectoryId(newId)
              .setEncryptedKey(encryptedKey)
              .addAllFormerDirectoryIds(formerIds);
        });
  }

  void addRemovals(Set<MachineId> devices, List<GroupId> groupIds) {
    updateContent(
        file -> {
          List<AccountFile.Removal> others = new ArrayList<>(file.getRemovalsList());
          others.removeIf(removal -> devices.contains(new MachineId(removal.getDevice())));
          file.clearRemovals().addAllRemovals(others);
          for (MachineId device : devices) {
            AccountFile.Removal.Builder removal =
                AccountFile.Removal.newBuilder().setDevice(device.bytes());
            groupIds.forEach(groupId -> removal.addGroupIds(groupId.bytes()));
            file.addRemovals(removal);
          }
        });
  }

  /** Returns the devices whose removal has yet to take effect in {@code groupId}. */
  Set<MachineId> listRemovals(GroupId groupId) {
    return content.getRemovalsList().stream()
        .filter(removal -> removal.getGroupIdsList().contains(groupId.bytes()))
        .map(removal -> new MachineId(removal.getDevice()))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Keeps the removal of a device from a group only if {@code isPending} holds for both. */
  void retainRemovals(BiPredicate<MachineId, GroupId> isPending) {
    updateContent(
        file -> {
          List<AccountFile.Removal> removals = new ArrayList<>(file.getRemovalsList());
          file.clearRemovals();
          for (AccountFile.Removal removal : removals) {
            List<ByteString> groupIds = new ArrayList<>(removal.getGroupIdsList());
            groupIds.removeIf(
                id -> !isPending.test(new MachineId(removal.getDevice()), new GroupId(id)));
            if (!groupIds.isEmpty()) {
              file.addRemovals(removal.toBuilder().clearGroupIds().addAllGroupIds(groupIds));
            }
          }
        });
  }
}
