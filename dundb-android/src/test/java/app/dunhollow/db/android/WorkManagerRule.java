package app.dunhollow.db.android;

import static org.assertj.core.api.Assertions.assertThat;

import android.content.Context;
import androidx.work.Configuration;
import androidx.work.WorkInfo;
import androidx.work.impl.ExecutionListener;
import androidx.work.impl.Processor;
import androidx.work.impl.StartStopToken;
import androidx.work.impl.WorkDatabase;
import androidx.work.impl.WorkManagerImpl;
import androidx.work.impl.WorkManagerImplExtKt;
import androidx.work.impl.constraints.trackers.Trackers;
import androidx.work.impl.model.WorkGenerationalId;
import androidx.work.impl.model.WorkSpec;
import androidx.work.impl.utils.SerialExecutorImpl;
import androidx.work.impl.utils.taskexecutor.SerialExecutor;
import androidx.work.impl.utils.taskexecutor.TaskExecutor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.rules.ExternalResource;
import org.robolectric.RuntimeEnvironment;

/**
 * The real WorkManager on a database in memory. A test starts each job in place of JobScheduler.
 */
final class WorkManagerRule extends ExternalResource {
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private volatile long nowMillis = 1_000_000;
  private WorkManagerImpl manager;

  @Override
  protected void before() {
    Context context = RuntimeEnvironment.getApplication();
    Configuration configuration =
        new Configuration.Builder().setExecutor(threads).setClock(() -> nowMillis).build();
    SerialExecutor serial = new SerialExecutorImpl(threads);
    TaskExecutor tasks =
        new TaskExecutor() {
          @Override
          public Executor getMainThreadExecutor() {
            return Runnable::run;
          }

          @Override
          public SerialExecutor getSerialTaskExecutor() {
            return serial;
          }
        };
    WorkDatabase database = WorkDatabase.create(context, serial, configuration.getClock(), true);
    manager =
        WorkManagerImplExtKt.createWorkManager(
            context,
            configuration,
            tasks,
            database,
            new Trackers(context, tasks),
            new Processor(context, configuration, tasks, database),
            WorkManagerImplExtKt.schedulers());
    WorkManagerImpl.setDelegate(manager);
  }

  @Override
  protected void after() {
    CompletableFuture.runAsync(() -> {}, manager.getWorkTaskExecutor().getSerialTaskExecutor())
        .join();
    WorkManagerImplExtKt.close(manager);
    WorkManagerImpl.setDelegate(null);
    threads.shutdown();
  }

  List<WorkInfo> listJobs(String name) throws Exception {
    return manager.getWorkInfosForUniqueWork(name).get();
  }

  /** Returns the only job with {@code name}. */
  WorkSpec getJob(String name) throws Exception {
    List<WorkInfo> jobs = listJobs(name);
    assertThat(jobs).hasSize(1);
    return manager.getWorkDatabase().workSpecDao().getWorkSpec(jobs.get(0).getId().toString());
  }

  /** Advances the clock until the job is due, starts it, and returns its end. */
  CompletableFuture<Void> startJob(String name) throws Exception {
    WorkSpec job = getJob(name);
    assertThat(job.state).isEqualTo(WorkInfo.State.ENQUEUED);
    nowMillis = Math.max(nowMillis, job.calculateNextRunTime());
    CompletableFuture<Void> ended = new CompletableFuture<>();
    ExecutionListener listener = (id, needsReschedule) -> ended.complete(null);
    manager.getProcessor().addExecutionListener(listener);
    manager
        .getProcessor()
        .startWork(new StartStopToken(new WorkGenerationalId(job.id, job.getGeneration())));
    return ended;
  }

  /** Returns the state of the job after one attempt. */
  WorkInfo.State runJob(String name) throws Exception {
    startJob(name).get(120, TimeUnit.SECONDS);
    return getJob(name).state;
  }

  void cancelJob(String name) throws Exception {
    manager.cancelUniqueWork(name).getResult().get();
  }
}
