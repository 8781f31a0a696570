# A reader's record of an unknown kind stopped all joins

- **Found by:** a model that reviewed the rules for [later formats](../later-formats.md).
- **Symptom:** Every machine reported `UPGRADE_REQUIRED`, admitted nobody and granted no key until that reader was
  removed.
- **Cause:** Any member's unknown control record counted as a possible removal.
- **Fix:** That of a member which has always been a reader is stored and forwarded, but has no effect.
- **Test:** `UnknownFormatTest.readersUnknownRecordStopsNoJoin`.
- **Cost:** A later release must have a writer or host repeat a reader's new action.
- **Limit:** A writer's item still blocks until its removal. An outdated device cannot tell it from a genuine one on
  which later commits depend, and a writer can delete every row anyway.
