package app.dunhollow.db.internal;

import app.dunhollow.db.Account;
import app.dunhollow.db.AccountState;
import app.dunhollow.db.AccountStatus;
import app.dunhollow.db.SyncError;
import app.dunhollow.db.core.files.PrivateFiles;
import app.dunhollow.db.error.BusyException;
import app.dunhollow.db.error.InvalidRequestException;
import app.dunhollow.db.error.StorageException;
import app.dunhollow.db.internal.account.AccountCommands;
import app.dunhollow.db.internal.account.AccountRunner;
import app.dunhollow.db.internal.account.AccountStore;
import app.dunhollow.db.internal.events.CallbackExecutors;
import app.dunhollow.db.replication.Machine;
import app.dunhollow.db.replication.membership.wire.AccountFile;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Implements {@link Account}: owns the file {@code account}, and gives {@link AccountRunner} its
 * events. Without that file, it loads no other class of accounts.
 */
final class DefaultAccount implements Account {
  private static final Duration EXCHANGE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration EFFECT_TIMEOUT = Duration.ofSeconds(10);

  private final Path file;
  private final Machine machine;
  private final GroupRegistry registry;
  private final Supplier<DeviceGroups> groupsFactory;
  private final CallbackExecutors executors;
  private volatile @Nullable AccountRunner runner;
  private boolean closed;

  DefaultAccount(
      Path dataDirectory,
      Machine machine,
      GroupRegistry registry,
      Supplier<DeviceGroups> groupsFactory,
      CallbackExecutors executors) {
    file = dataDirectory.resolve("account");
    this.machine = machine;
    this.registry = registry;
    this.groupsFactory = groupsFactory;
    this.executors = executors;
  }

  /** Call before the registry resumes the groups. */
  void loadIfPresent() {
    if (file.toFile().exists()) {
      getRunner();
    }
  }

  /** Returns null if this device has never had an account. */
  @Nullable AccountRunner findRunner() {
    return runner;
  }

  synchronized void close() {
    closed = true;
    if (runner != null) {
      runner.close();
    }
  }

  @Override
  public String create() {
    return callCommand(AccountCommands::createAccount);
  }

  @Override
  public void restore(String accountKey) {
    runCommand(commands -> commands.restoreAccount(accountKey));
  }

  @Override
  public String createLinkCode() {
    awaitExchange();
    String code = callCommand(AccountCommands::createLinkCode);
    awaitResult(getRunner().whenSettled(), EXCHANGE_TIMEOUT);
    return code;
  }

  @Override
  public void link(String linkCode) {
    runCommand(commands -> commands.linkDevice(linkCode));
  }

  @Override
  public String replaceKey(String presentKey) {
    // A replacement that never reached the hosts would leave the user with a key that opens
    // nothing.
    if (!awaitExchange() && getStatus().hosted()) {
      throw new BusyException(
          "The account's hosts have not answered within "
              + EXCHANGE_TIMEOUT.toMillis()
              + " ms; the key is unchanged");
    }
    String newKey = callCommand(commands -> commands.replaceKey(presentKey));
    awaitResult(getRunner().whenSettled(), EFFECT_TIMEOUT);
    SyncError error = getStatus().lastError();
    if (error != null && error.code().equals(AccountStatus.KEY_REQUIRED)) {
      runCommand(AccountCommands::checkReplacement);
    }
    return newKey;
  }

  @Override
  public List<String> removeDevice(String deviceId) {
    boolean isOnline = awaitExchange();
    runCommand(commands -> commands.removeDevice(deviceId, isOnline));
    awaitResult(getRunner().whenSettled(), isOnline ? EFFECT_TIMEOUT : Duration.ZERO);
    return getRunner().listRemovedDevices();
  }

  @Override
  public void detach() {
    runCommand(AccountCommands::detachDevice);
  }

  @Override
  public AccountStatus getStatus() {
    AccountRunner present = runner;
    AccountStatus status = present == null ? null : present.getStatus();
    return status != null && status.state() != AccountState.NONE
        ? status
        : new AccountStatus(
            AccountState.NONE,
            registry.getFleet() != null,
            false,
            List.of(),
            List.of(),
            List.of(),
            status == null ? null : status.lastError());
  }

  @Override
  public AccountStatus awaitSynced(Duration timeout) {
    registry.checkNoOpenTransaction();
    CompletableFuture<AccountStatus> status = whenSynced();
    return awaitResult(status, timeout) ? status.join() : getStatus();
  }

  @Override
  public CompletableFuture<AccountStatus> whenSynced() {
    AccountRunner present = runner;
    return present == null ? CompletableFuture.completedFuture(getStatus()) : present.whenSynced();
  }

  /** Returns whether {@code result} has completed in time, and else cancels it. */
  static boolean awaitResult(CompletableFuture<?> result, Duration timeout) {
    try {
      result.get(Arguments.toMillis(timeout), TimeUnit.MILLISECONDS);
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    } catch (ExecutionException | TimeoutException e) {
      return false;
    } finally {
      result.cancel(false);
    }
  }

  private boolean awaitExchange() {
    registry.checkNoOpenTransaction();
    return awaitResult(getRunner().whenExchanged(), EXCHANGE_TIMEOUT);
  }

  private void runCommand(Consumer<AccountCommands> command) {
    callCommand(
        commands -> {
          command.accept(commands);
          return command;
        });
  }

  private <T> T callCommand(Function<AccountCommands, T> command) {
    registry.checkOpen();
    registry.checkNoOpenTransaction();
    return getRunner().callCommand(command);
  }

  private synchronized AccountRunner getRunner() {
    if (runner == null) {
      checkOpen();
      runner =
          new AccountRunner(
              machine,
              groupsFactory.get(),
              new AccountStore(readFile(), this::writeFile),
              executors);
    }
    return runner;
  }

  private AccountFile readFile() {
    try {
      return Files.exists(file)
          ? AccountFile.parseFrom(Files.readAllBytes(file))
          : AccountFile.getDefaultInstance();
    } catch (InvalidProtocolBufferException e) {
      LoggerFactory.getLogger(DefaultAccount.class)
          .warn("Ignoring the damaged file {}; restore or link the account again", file, e);
      return AccountFile.getDefaultInstance();
    } catch (IOException e) {
      throw StorageException.forFileOperation("Cannot read " + file + ": " + e, e, file);
    }
  }

  /** After the close, another process may own the directory. */
  private synchronized void writeFile(AccountFile content) {
    checkOpen();
    try {
      PrivateFiles.writeAtomically(file, content.toByteArray());
    } catch (IOException e) {
      throw StorageException.forFileOperation("Cannot write " + file + ": " + e, e, file);
    }
  }

  private void checkOpen() {
    if (closed) {
      throw new InvalidRequestException("The device is closed");
    }
  }
}
