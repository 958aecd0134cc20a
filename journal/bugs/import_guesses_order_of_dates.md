# import_guesses_order_of_dates

**Found by** a model that tested imports.

**Showed.** A file of day-first dates, none past the 12th, loaded with days and months swapped.

**Cause.** The cluster's default is month first, and `import` had no way to say otherwise.

**Fix.** A file with such a date is refused, unless another of its dates shows that months come first, or `--date-order` or the role's `DateStyle` names another order.

**Cost.** Some month-first files now need `--date-order mdy`.

**Test.** `tests/clients/test_import.py`.
