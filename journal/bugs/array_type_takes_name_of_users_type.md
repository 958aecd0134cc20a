# An array type took the name of a user's type

- **Found by** a model that tested the fixes to functions and types.
- **Showed:** with a table `x` and a type `_x`, `pg_type` had two rows named `_x`.
- **Cause:** an array's name was always its element's after one underscore.
- **Fix:** underscores are added until the name is free in its schema.
- **Cost:** an array's name can change when another type is made.
- **Test:** `array_type_takes_name_of_users_type.py`.
