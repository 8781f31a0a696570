# A proposal waited forever for a removed witness

- **Found by:** a model that tested membership independently, on real processes.
- **Symptom:** A tablet removed its member's stolen phone and then the only other admin. The phone stayed the most
  senior admin.
- **Cause:** Whether a proposal needs a witness was fixed at its creation.
- **Fix:** Its author repeats it as unwitnessed in the commit that ends the last witness. This covers recovery keys too.
- **Test:** `OwnDeviceRemovalTest.pendingRemovalTakesEffectWhenItsLastWitnessIsRemoved`
- **Cost:** One record.
