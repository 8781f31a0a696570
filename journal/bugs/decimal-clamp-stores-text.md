# `max(?, 0)` stored a decimal as text in an untyped column

- **Found by:** a model that reviewed the fixes of decimal parameters.
- **Symptom:** The stored value had the type TEXT, and so sorted after every number.
- **Cause:** Only a clamp with a column made its decimal a number, because the target could be a TEXT column.
- **Fix:** A clamp with a constant does so too if its target is no TEXT column.
- **Test:** `DecimalParameterTest.clampStoresANumberInAnUntypedColumn`.
- **Cost:** The value loses its scale.
