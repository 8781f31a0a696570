# Android: lifecycle, network, jobs and push

## Problem

Every app had to write the same glue: the mode, redials, a background job, and now a push handler. Each has a trap that shows only on a phone.

## Decisions

None of this has run on a phone, so these are reasons from Android's documented behaviour, not measurements.

| Question | Choice | Rejected |
| --- | --- | --- |
| Visibility | `ActivityLifecycleCallbacks`, with 0.7 s of delay for a rotation | `ProcessLifecycleOwner` does the same, but adds a dependency and needs a content provider, which a jar cannot declare. |
| A push | Sync on FCM's thread first, and schedule a job only after a failure | Only a job: before Android 12, expedited work needs a notification, and Doze defers other work. |
| Repeated requests | `REPLACE`, under one name for pushes and one for the rest | `KEEP` loses a change that follows the running job's exchange, and `APPEND` waits behind its backoff. |
| Opening | On demand | In `install`, it would block the main thread, and take the directory's lock in every process of the app. |
| WorkManager's scope | `provided` | As a transitive dependency, it would be added to apps that do not use `AndroidSync`. |

## The build

- Maven puts no AAR on a class path, and `maven-dependency-plugin` has no archiver for one. Ant extracts each `classes.jar`: WorkManager's into `target/classes`, from where the jar excludes it, and the others into `target/test-classes`.
- `androidx.work:work-testing` was not available, so `WorkManagerRule` builds the real `WorkManagerImpl` on an in-memory database, and starts jobs through its `Processor`. That uses internal classes, and may need changes with a new version.
  JobScheduler itself, and so the constraints' effect, is not tested.
- Compiled against Android 14, every test with an activity failed on SDK 34: Robolectric's shadows name a class of Android 15.
- Nothing checks this module's calls against API level 26 except those tests. It uses one later callback, `onBlockedStatusChanged`, which older versions never call.
