"""Makes up a script while it runs on PostgreSQL, so that most statements name what exists."""

import random
import re
from contextlib import suppress

from .forms import FORMS, OPENING, WORDS
from .site import ADMIN, OWN_SCHEMAS, ROLES, Site, Step

KINDS = {"table": "r", "source": "rvm", "view": "v", "stored": "m"}
OTHER_KINDS = {"parent": "r", "other view": "v", "index": "i", "sequence": "S", "enum": "e", "domain": "d"}
COLUMNS = {"column": "nte", "n": "n", "t": "t", "e": "e"}

OBJECTS = f"""
    SELECT kind, CASE WHEN s.oid = pg_my_temp_schema() THEN 'pg_temp' ELSE quote_ident(nspname) END, quote_ident(name),
        o.oid, left(owner::regrole::text, 3)
    FROM (SELECT relkind, relnamespace, relname, oid, relowner FROM pg_class UNION ALL
        SELECT typtype, typnamespace, typname, oid, typowner FROM pg_type WHERE typtype IN ('e', 'd')
    ) o (kind, schema, name, oid, owner) JOIN pg_namespace s ON s.oid = schema
    WHERE {OWN_SCHEMAS} OR s.oid = pg_my_temp_schema() ORDER BY 1, 2, 3"""

# Leasegrid allows these, or refuses what PostgreSQL only warns of. They are left out.
# A refusal of a schema that points at no place in CREATE TABLE comes from a statement that PostgreSQL derived from it.
DIFFERENCES = re.compile(
    "(INSERT|ALTER TABLE).* permission denied for sequence [^\\n]*_id_seq|.* unsafe use of new value"
    "|CREATE TABLE .*(id |INCLUDING|KEY|UNIQUE|REFERENCES).* permission denied for schema [^\\n]*\\s*$|.* no privileges"
    "|.* does not have a replica identity"
    "|(GRANT|REVOKE) .* is not a sequence|.* permission denied .* ONLY |(ALTER|CREATE .*INDEX) .* schema pg_temp",
    re.DOTALL,
)
# Leasegrid gives these columns their base types.
COPIED_DOMAINS = """SELECT FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
    WHERE typtype = 'd' AND attrelid = (SELECT max(oid) FROM pg_class WHERE relkind = 'r')"""


class Lacking(Exception):
    """There is no object of that kind yet."""


def choose(form, pick):
    """Leaves one of each `[these|those]`."""
    while "[" in form:
        form = re.sub(r"\[([^][]*)]", lambda found: pick(found[1].split("|")), form)
    return form


class Author:
    def __init__(self, site: Site, seed, more_forms=None):
        self.site, self.random, self.steps, self.forms = site, random.Random(seed), [], FORMS | (more_forms or {})

    def pick(self, options):
        if not options:
            raise Lacking
        return self.random.choice(options)

    def ask(self, sql):
        return self.site.session(self.role).execute(sql).fetchall()

    def object(self, kinds):
        """Its name as written, its number and its owner."""
        _, schema, name, *rest = self.pick([own for own in self.ask(OBJECTS) if own[0] in kinds])
        is_bare = self.random.random() < (0.7 if schema in ("public", "pg_temp") else 0.05)
        return name if is_bare and name != "serial" else f"{schema}.{name}", *rest

    def columns(self, starts="nte", condition="true"):
        all = f"SELECT attname FROM pg_attribute WHERE attrelid = {self.subject[1]} AND attnum > 0 AND {condition}"
        return [name for (name,) in self.ask(f"{all} ORDER BY attnum") if name[0] in starts] or self.pick([])

    def word(self, word):
        if word in WORDS:
            return self.fill(WORDS[word])
        if word in KINDS:
            return self.subject[0]
        if word in OTHER_KINDS:
            return self.object(OTHER_KINDS[word])[0]
        if word in COLUMNS:
            return self.pick(self.columns(COLUMNS[word]))
        if word == "columns":
            return ", ".join(self.columns())
        if word == "role":
            return self.pick(ROLES) + "@"
        if word == "row":
            all = self.columns(condition="attgenerated = ''")
            names = [name for name in all if self.random.random() < 0.8] or all
            values = (self.word("digit" if name[0] == "n" else "label") for name in names)
            return f"({', '.join(names)}) VALUES ({', '.join(values)})"
        if word == "schema":
            return self.pick(self.ask(f"SELECT quote_ident(nspname) FROM pg_namespace WHERE {OWN_SCHEMAS} ORDER BY 1"))[
                0
            ]
        assert word == "constraint", word
        own = f"conrelid = {self.subject[1]} AND contype <> 'n'"
        return self.pick(self.ask(f"SELECT quote_ident(conname) FROM pg_constraint WHERE {own} ORDER BY 1"))[0]

    def fill(self, form):
        form = choose(form, self.pick)
        for word in KINDS:
            if f"{{{word}}}" in form:
                self.subject = self.object(KINDS[word])
        return re.sub(r"{(.*?)}", lambda found: self.word(found[1]), form)

    def statement(self):
        while True:
            self.subject = None
            try:
                return self.fill(*self.random.choices(list(self.forms), self.forms.values()))
            except Lacking:
                continue

    def say(self, sql):
        """Whether its effects are to be kept."""
        step = Step(self.role, sql)
        answer = self.site.answer(step)
        if DIFFERENCES.match(f"{sql} {answer.state} {answer.said}"):
            return False
        if re.match("CREATE TABLE [^ ]* AS ", sql) and not answer.state and self.ask(COPIED_DOMAINS):
            return False
        self.steps.append(step)
        return not answer.state

    def transaction(self):
        self.say("BEGIN")
        for _ in range(self.random.randint(2, 5)):
            self.say("SAVEPOINT s")
            if not self.say(self.statement()) or self.random.random() < 0.2:
                self.say("ROLLBACK TO s")
        self.say(self.pick(["COMMIT", "COMMIT", "ROLLBACK"]))

    def write(self, length):
        """A script whose sessions end with it."""
        self.steps, self.role = [], ADMIN
        for form in OPENING:
            with suppress(Lacking):
                self.say(self.fill(form))
        while len(self.steps) < length:
            self.role = self.pick([ADMIN] * 3 + ROLES)
            if self.random.random() < 0.04:
                self.transaction()
                continue
            sql = self.statement()
            if self.subject and self.subject[2] in ROLES and self.random.random() < 0.4:
                self.role = self.subject[2]
            self.site.answer(Step(self.role, "BEGIN"))
            self.site.answer(Step(self.role, "COMMIT" if self.say(sql) else "ROLLBACK"))
        self.site.leave()
        return self.steps
