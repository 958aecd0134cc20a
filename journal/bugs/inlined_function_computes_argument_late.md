# An inlined function computed its argument after its own `set_config`

- **Found by** a model that tested functions and triggers.
- **Showed:** the parameter had the new setting, where PostgreSQL has the old.
- **Cause:** arguments were copied to where the body read them.
- **Fix:** a body that changes a setting is inlined only over immutable arguments: see [inlining](../inlining.md).
- **Cost:** other such calls are made by the session.
- **Test:** `inlined_function_computes_argument_late.py`.
