# view_takes_letters_of_its_reader

**Found by** naming a view of a database with the locale `C` from one with `C.UTF-8`, as a superuser may. Its `lower` folded `É`, a `REFRESH` stored that, and a domain's check
went by the session's letters too.

**Fix.** Views and domains are bound with the letters of their own database. Such a `REFRESH` is refused. `test_letters.py` has all three.
