"""Plays a story with its reads and writes inside a function, or its writes inside a trigger."""

import re
from dataclasses import replace

from .player import Stage, brief
from .stories import WAITS

DEFINITIONS = """
CREATE FUNCTION told(sql text, args int[]) RETURNS SETOF text LANGUAGE plpgsql AS $$
DECLARE own record; total int := 0;
BEGIN
    IF sql LIKE 'SELECT%' OR sql LIKE '%RETURNING%' THEN
        FOR own IN EXECUTE sql USING args[1], args[2], args[3] LOOP
            total := total + 1;
            RETURN NEXT own.id || '|' || own.n;
        END LOOP;
    ELSE
        EXECUTE sql USING args[1], args[2], args[3];
        GET DIAGNOSTICS total = ROW_COUNT;
    END IF;
    IF sql NOT LIKE 'SELECT%' THEN RETURN NEXT 'AFFECTS ' || total; END IF;
END $$;
CREATE TABLE relay (sql text, args int[], answer text[]);
CREATE FUNCTION relay() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN NEW.answer := ARRAY(SELECT * FROM told(NEW.sql, NEW.args)); RETURN NEW; END $$;
CREATE TRIGGER relay BEFORE INSERT ON relay FOR EACH ROW EXECUTE FUNCTION relay()
"""
IN_FUNCTION = "SELECT * FROM told({})"
IN_TRIGGER = "WITH done AS (INSERT INTO relay VALUES ({}) RETURNING answer) SELECT unnest(answer) FROM done"


def wrapped(statement, writes_in):
    parts = re.fullmatch(r"(DECLARE .*? FOR )?((SELECT id|INSERT|UPDATE|DELETE).*)", statement.sql)
    # A body cannot call on explicit leases.
    if not parts or "lease_" in statement.sql:
        return statement
    args = ", ".join(f"${number + 1}::int" for number in range(len(statement.args)))
    form = IN_FUNCTION if parts[3] == "SELECT id" else writes_in
    return replace(statement, sql=(parts[1] or "") + form.format(f"'{parts[2]}', ARRAY[{args}]::int[]"))


class WrappingStage(Stage):
    def __init__(self, urls, name, writes_in):
        super().__init__(urls, name)
        self.writes_in = writes_in

    def play(self, story, may_be_overtaken):
        steps = [
            replace(step, statements=tuple(wrapped(own, self.writes_in) for own in step.statements))
            for step in story.steps
        ]
        return super().play(replace(story, steps=tuple(steps)), may_be_overtaken)

    def excuses(self, scenes, expected, got):
        # A cursor's function has read at once, and as if all keys of its table. So it meets more leases that are lost.
        steps = [scene.step for scene in scenes if scene.step and scene.client == scenes[-1].client]
        has_cursor = any(own.sql.startswith("DECLARE") for step in steps for own in step.statements)
        errors = ["ERROR 40001"] + ["ERROR 55L01"] * (has_cursor and scenes[-1].follows_loss)
        return brief(got) in errors and (expected == WAITS or got[:-1] == expected[: len(got) - 1])
